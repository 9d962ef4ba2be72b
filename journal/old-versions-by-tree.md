# Old versions, tree by tree

**The problem.** [On two cores](at-full-size-again.md#two-cores), the largest joiner's blocks took 3 to 11 s after the switch. It had 3.9 GB of live heap, of which 1.7 GB had been allocated
under the tree's `amendAt`. It spent 23% of its time changing trees, where an old validator spent 6%, and 1% on checkpoints.

## The cause, by reading

The cache, the unsaved changes and the recent versions have 1.5 GB together. So 1.7 GB under one function had to be something that is not counted there. Two things were not.

1. **Old versions that are replayed for a query.** Recent versions have 192 MB, which is some seconds of a busy chain, and with large blocks only a few versions.
   A relayer asks for its proofs at the height of its header. If that was gone, the store replayed *every tree* from the last checkpoint, up to a hundred blocks of payments, to prove one packet.
   The work is done on goroutines of its own, so a profile shows it as changing trees, and names no query. **And a fast node's commit waited for the query.** Slow blocks are large, and make relayers late, so it fed itself.
2. **A block that was prepared twice,** as in a second round, was not charged for the amendments that it replaced. The first attempt had left its mark on what the two shared.

## The changes

| Change | By itself |
|---|---|
| When recent versions fill their share, the tree that holds most gives up its oldest. So IBC's tree stays for minutes. A version keeps the hash of a tree that it has given up, and replays that alone when it is read. | In the table below |
| A query of the chunked store takes no lock on a fast node, as on a standard one | A commit no longer waits for a replay. Not timed. |
| An amendment knows its own version | Not measured. `TestAWriteThatWasPreparedInVainHidesNoCostOfTheNext` has the count. |

`BenchmarkSteadyState/skewed -benchtime 100x -cpu 2 -payments 6000 -behind 8` proves one packet after each block, at one to eight blocks before. Each ran once, side by side, on two cores of an EPYC with under 1% steal.

| | CPU, µs a payment | A proof | Live heap | Allocated, kB a payment |
|---|---|---|---|---|
| Before | 143 | 251 ms | 2,807 MB | 28 |
| After | 67 | 0.07 ms | 1,913 MB | 15 |
