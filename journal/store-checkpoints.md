# Checkpoints beside blocks

**Problem.** After a checkpoint, the nodes that it saved must leave memory, and stop pointing into older checkpoints, without stalling a
block. Rebuilding the working tree on the new checkpoint would cost, by estimate, 100 to 200 ms on the commit path.

**Choice.** The checkpoint turns the shared nodes into stubs in place, from the top down, beside the writer and the readers. Every version
that shares a node gains at once.

## The bug that this bought

We argued that afterwards nothing could point into an older checkpoint. That is false when checkpoints lag. If version 41 takes a node's
children, and checkpoint 30 then makes the node a stub, checkpoint 40 stops at the stub, and the children still point into 30. Once 30 was
pruned, sound stores reported damage. The differential test passed at full speed, and failed 4 seeds of 40 under the race detector, which slows the
checkpoints; catching up by changesets hit it too. Checksums kept it from giving a wrong answer.

Making commits wait for the last checkpoint would have cured it, at the price of stalls. Instead each checkpoint records the last version that
may depend on it, and stays until that one is covered. `TestCheckpointsThatLagBehindTheCommits` fails every time without this.

## Memory and CPU

`bench/layout -gb 2` (the program is in commit 52c7aee), 499 blocks back to back, 4 cores of a busy machine, one run each:

| | Cache misses | Median block | Catching up | Restart |
|---|---|---|---|---|
| First version | 628,000 | 81 ms | 22 times real time | 2.9 s |
| Smaller pages, old ones evicted when replaced, prefetch | 480,000 | 75 ms | 24 times | 3.1 s |

That is less than we hoped. Back to back, a checkpoint lasts for dozens of blocks, which read the evicted pages again. With half a second between
blocks (`-gb 1 -pace 500ms`) there were 96,000 misses in 399 blocks, of which we estimate 70,000 to be first reads. The prefetch is meant for a restart with a cold page
cache, which these runs did not have.

On real 4-core machines a checkpoint took 13 s of CPU, on two cores, on all validators at the same moment. It now takes one core of four
unless the next is already due. Exports and long iterations bypass the cache, since a stock snapshot would otherwise empty it.

## Do the tests notice?

We planted eleven bugs: eight missing fsyncs, a stale inner key, an ignored pin, and an iterator that gives up when a checkpoint overtakes it. Nine
were caught. The iterator and the fsync before an import's receipts were not, and have tests now that do catch them.
