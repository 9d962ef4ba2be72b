# Old versions, tree by tree

**The problem.** [On two cores](at-full-size-again.md#two-cores), the largest joiner's blocks took 3 to 11 s after the switch. It had 3.9 GB of live heap, of which 1.7 GB had been allocated
under the tree's `amendAt`. It spent 23% of its time changing trees, where an old validator spent 6%, and 1% on checkpoints.

## The cause, by reading

The cache, the unsaved changes and the recent versions have 1.5 GB together. So 1.7 GB under one function had to be something that is not counted there. Two things were not.

1. **Old versions that are replayed for a query.** Recent versions have 192 MB, which is some seconds of a busy chain, and with large blocks only a few versions.
   A relayer asks for its proofs at the height of its header. If that was gone, the store replayed *every tree* from the last checkpoint, up to a hundred blocks of payments, to prove one packet.
   The work is done on goroutines of its own, so a profile shows it as changing trees, and names no query. **And a fast node's commit waited for the query.** Slow blocks are large, and make relayers late, so it fed itself.
2. **A block that was prepared twice,** as in a second round, was not charged for the amendments that it replaced. The first attempt had left its mark on what the two shared.

## How sure that is

**The run's own profiles were not read again, so this shows that the cause is enough, and not that it was that run's.**

A rehearsal had one old validator on two cores and one joiner on a single core, 2 million accounts, 1 GB of state, three linked chains and 50 ms of delay. Its varied load was 1,700 a second, with peaks of twice that, which is more than one core can do.
From 88 s after the switch, for 45 s, a client asked the joiner for one proof of IBC's store at a time, at a height of 10 to 20 s before or more, and paused for 2 s after each. Each version ran once, on an EPYC with 0.1% steal.

| | A proof | Blocks meanwhile | Changing trees | Live heap | Behind when the load ended | The slowest wait |
|---|---|---|---|---|---|---|
| e742b485 | 0.1 to 10 s | 0.6 to over 5 s | 24 to 38% of the CPU | 2.8 GB | 68,000 payments | 67 s |
| ffbd5588 | 0.001 to 0.2 s | 0.3 to 2.5 s | 6 to 9% | 2.2 GB | Under 6,000 | 19 s, at a peak |

The first row is what the two cores had shown. Its profile gives `rebuild` 0.1%, which is why nobody had seen it. The peak before the client began took 17 s in the first run and 7 in the second, so single runs differ by much, and the second had other changes too.
**Without that client, three rehearsals of the old code showed no replay:** their relayers were near and prompt. The real run had six relayers, with six links, on a shared machine.

## The changes

| Change | By itself |
|---|---|
| When recent versions fill their share, the tree that holds most gives up its oldest. So a small tree, such as IBC's, stays far longer. | A proof in it takes 0.07 ms, and not 220. |
| A version keeps the hash of a tree that it has given up, and replays that alone when it is read. The last replay of each tree is kept, or a query of two large trees would replay both each time. | A proof in the bank's tree takes 124 ms, and not 220. |
| A query of the chunked store takes no lock on a fast node, as on a standard one | A commit no longer waits for a replay. Not timed apart. |
| An amendment knows its own version | Not measured. `TestAWriteThatWasPreparedInVainHidesNoCostOfTheNext` has the count. |

Those are from `BenchmarkSteadyState/skewed -benchtime 100x -cpu 2 -payments 6000 -behind 8`, which asks for one proof after each block, at one to eight blocks before. The versions ran side by side, on two cores each.

| | CPU, µs a payment | A proof, ms | Live heap, MB | Allocated, kB a payment |
|---|---|---|---|---|
| Before, twice | 143, 125 | 251, 194 | 2,807, 2,757 | 28 |
| After, twice | 67, 63 | 0.07 | 1,913, 1,918 | 15 |
| After, with `-proven bank` | 104 | 124 | 2,283 | 24 |

**What is left.** A query of an account or a balance at a height that has left memory still replays that tree from its checkpoint. It holds up no commit, but it takes cores. So does any query of a version from before the node's start, or over 1,000 back, which replays every tree.

## Wrong guesses

| Guess | Why not |
|---|---|
| Amendments pile up unsaved, since checkpoints are starved | Commits wait at 1,152 MB of them. And 1% on checkpoints may mean only that none fell within a profile of a few slow blocks. |
| The earlier checkpoints of 2d0f80f9 | They would show as more time on checkpoints, not less. But each one pushes older versions out, and that commit also gave versions over 20 s old less room. So it may have made replays more frequent than at 6fd644ef. That was not measured. |
| A joiner keeps its importer, or something else of its sync | A joiner's live heap was 2.0 GB after four minutes, and an old validator's 1.7. |

## What a starved node spends now

These are shares of the joiner's one core, in the second run above. The profile is as flat as [before](profiled-again.md), and nothing more was changed.

| | Share |
|---|---|
| Checkpoints: hashing what was written 4, compressing 2, and the rest | 11% |
| The collector, with 2.2 to 2.6 GB live | 8% |
| Changing trees | 8% |
| Reading them | 6% |

A lone validator made a block every 0.22 s while it kept up, so its checkpoints came more often than a real set's.
