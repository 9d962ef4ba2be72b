# The twenty-first internal review: the store, results and the index

It asked whether [patches](store-patches.md), [the appended index](one-index.md) or [results saved once](results-once.md) had broken a promise. The reviewer wrote none of them.

## What broke

Both are mended, each with a test in `node/internal/txindex` that failed before.

- **A start as a fast node deleted a standard node's index** of pruned blocks, of which it is the only copy. At f060093 the two kinds had a database each, so nothing was lost.
  The log now notes the last block that it had under a standard node, and prunes only above that. Like `tx_index.db` before it, that part keeps its room on the disk.
- **After a node had skipped blocks, no search by events reached those before the gap,** though their pages were there. CometBFT's index answers from them, which matters for a search that names one packet or signature.
  The search failed as partial, so no answer was wrong. It now follows its postings below the gap.

## What held, by a run

- **Back and forth between f060093 and this binary.** One real validator of each kind, on each store, changed binary five times, four of them after a kill, with three payments each time.
  Each binary gave all of the earlier answers (up to 295: blocks, results, proofs, transactions and searches). No block was pruned. This test is not kept.
- **Homes of cd80966 and f060093,** of both kinds and on both stores, open whole: `TestTheHomesOfEachReleaseOpenWholeAndGoOn`, after the mends.
- **Once the chunked store has a new checkpoint,** f060093 exits with `the store was written by a later release`. This binary then gave all the earlier answers, on both kinds.
- **`cometbft reindex-event`** ran on a cleanly stopped standard home of 17 blocks, and its payment's keys were then in `tx_index.db`. No stock node was started on it.
  It needs the blocks and their results, so a stock binary never gets what only `index.db` has.
- **Batches, patches, rollbacks, pruning and power loss together,** beside a peer that reads changesets, against a twin that takes edits one by one: `internal/fast/tree/mixed_test.go`, 45 runs.

That test's first form failed on its second run with `the chunk file has 596661 bytes of 599907`. The fault was the test's: it copied the disk without the lock that `afterPowerLoss` asks for, so the copy had files of two times.
With 20 ms of delay put inside the copy, it failed three runs of three without the lock, and passed three of three with it. Seeds and workload were not changed. Nobody else has checked that change.

## What held only by reading

A patch's base stays alive, and salvage keeps it. A peer's chunk is hashed whole, and its groups' hashes are derived, never taken from the wire. LevelDB's journals are synced as they are closed, so a synced head vouches for its block's pages.
A search waits for the index to come back after a start. `recallResults` makes the second copy of the last results. The plain JSON scanner leaves all that it does not know to the library.

## Changed tests

| Test | Verdict |
|---|---|
| `TestANodeThatIsAloneMigratesItsHomeThoughABlockIsBad` | As strict. Its assertions are unchanged, it must still meet the damage, and its home is nearer to one of 0.1.0. It passed. |
| `TestAWrongExecutionThatTheFirstReleaseIndexed...` | As strict: only its fixture changed. It passed. |
| The fast index's | Their successors cover kills at every write, rollback, missing pages and merges, and hold searches to CometBFT's own index. They lacked the two cases above. They were not compared line by line. |
| `filling_test.go`, `lastresults_test.go`, the store's two | Not checked. |

## Not run

Kills or power loss on real nodes under load, a lying peer on real processes, `-race`, and fuzzing beyond the seeds.
A `rollback` by a stock or earlier binary does not reach `index.db`. By reading, if that binary then executes the block otherwise, the log keeps the former results.
