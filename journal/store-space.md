# Reclaiming disk without a second copy

**Problem.** Each amended record leaves a dead 17 KB chunk at a random place in a 16 GB file, and there is no room to rewrite the file.
Copying live chunks out of old segments was set aside unbuilt: with garbage spread evenly, keeping it to a tenth means copying nine bytes
for each one freed, and moving a chunk means rewriting its parents in every checkpoint.

So chunks never move. A sweep of the index finds the gaps, and no free list is saved that a crash could spoil. What remained was how to use the gaps.

`bench/layout -gb 0.3 -accounts 20000 -payments 150 -interval 10 -keep 20 -blocks 6000 -memory 50000000` (the program is in commit 52c7aee), on one core, three seeds. That rewrites
each cold chunk about twice. The state is 159 MB at the start. The first two alternated; the third ran afterwards.

| | Most disk used, MB |
|---|---|
| Best fit (the first version; last in 54a4e4c) | 212, 210, 211 |
| Append, and punch holes (83b3e08) | 202, 201, 202 |
| **Best fit, or else split over two gaps** | 175, 176, 175 |

We had guessed that best fit would do, since chunks are so alike in size. That is just why it fails: an amended chunk is a few bytes longer
than the gap that another has left. At 30 GB it would have passed a 15-minute test, and broken the limit within hours. Holes free only whole blocks
of 4 KB, and need Linux.

A simulation of the allocator alone, at a fortieth of the size, gave the file's length over the live bytes:

| | 1 hour | 6 hours | 48 hours |
|---|---|---|---|
| Best fit | 1.09 | 1.25 | 1.31 |
| Lengths rounded up to a 64th | 1.05 | 1.05 | 1.19 |
| Lengths rounded up to a 32nd | 1.06 | 1.07 | 1.07 |
| Split | 1.04 | 1.05 | 1.05 |

Rounding works until the chunks grow past their class, as the 64ths show. Splitting does not depend on such luck. Its cost is a second read: after 48 hours,
86% of the simulated chunks were split. That is little at 30 cold reads a second, but doubles the reads of serving an old store from a cold disk.
