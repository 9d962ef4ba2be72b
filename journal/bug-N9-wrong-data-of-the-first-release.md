# N9. Wrong data from 0.1.0 survived the upgrade

**How it showed.** A review read it in two entries. The first release left a block's wrong execution in both indexes after a rollback ([T43](bug-T43-an-index-that-was-not-rolled-back.md)),
and kept whatever a peer said of a send's place ([J24](bug-J24-a-made-up-transaction.md)). The fixes stopped new damage, and mended none.

**Fix.** Two steps of the migration to format 2. No mark tells the two releases' homes apart, so both get them.

*The indexes.* The fast one has nothing that the blocks lack, and begins anew in the background. The kv one outlasts its blocks, so it cannot be deleted. Every key of each block whose results the node still has is swept, and those blocks are indexed again.

| Option for the kv index | Why not |
|---|---|
| Compare each filed result with the block's | A wrong success that was overwritten by the true one leaves its events' keys, and no result leads to those |
| Find blocks that were indexed twice, by the counter at the end of each key | The counter begins anew in each process. A wrong binary's first block, executed again as the right one's first, has the same numbers, and that is the usual case |
| Index again in the background | Pruning could take a block between the sweep and its turn |
| **Sweep and index before the start** | Chosen. It reads the whole index once |

*The archive.* A send keeps its place if the node's own results, its kv index or the headers show it there. Any other is served in a stand-in, and its former place is kept aside, unserved.
An acknowledgement goes if the node's own results lack it, or if its delivery changed nothing. The running node then holds every packet against its commitment, and asks for what it lacks, which also repairs [N1](bug-N1-late-acknowledgements.md).
It stays ready meanwhile, and a lone node ends that check by itself.

**Tests.** `TestAWrongExecutionThatTheFirstReleaseIndexedDoesNotSurviveTheUpgrade`, on real processes, `TestARebuiltIndexHasNoWrongExecutionAndKeepsItsPrunedBlocks` and `TestAnOldArchiveServesNoPlaceThatItWasOnlyTold`. Each plants the damage, and none has the first release make it.

**Cost.** The first start takes as long as it does to read `tx_index.db`, and to index the retained blocks. That was not measured on a large one.
Wide searches for packets say `catching up` until the check ends, which takes `archive-patience` if any packet is missing. A send that a contract made, in a pruned block of a node with no kv index, moves to a stand-in even if its place was true.

**What is left.** What the kv index has of a block whose results are pruned stays as it is. Nothing that the node has could check its events, and to delete it would lose the only copy. An operator who ran `rollback` under the first release should delete that index.

## One call truncates what is derived

`derived.TruncateAbove` takes the blocks above a height out of both indexes and the archive: at each start, before a skip, and for a refuted block. The archive had two calls of its own for the last two, and none for the first.
It marks the height and does not yet call its packets incomplete, or every crash between executing and committing a block would cost five minutes. It does so if those blocks are then skipped, or come out otherwise.
Retained history needs no such call. Its blocks are the chain's, and it serves a block's results only if the next block or header bears them out.

[A review](internal-review-20-data.md) found that this lost packets in three ways, and that the migration could lose a true packet or stop a lone node. All are mended.

## Blocks that another binary replaced and pruned (K4-10)

Of several such blocks, only the last was dropped. No header covers events, so nothing can check the others.
A node now sees that another binary has gone on from its index's last block, and left no results of that. It moves the index to `data/kept/`, and refuses searches there as for any pruned block. An operator who rolled nothing back may put it back.
That is the cost, and until [T105](bug-T105-an-index-turned-off-and-on.md) it also fell on a node that discards results and had its index turned off for a while. The check also comes before a skip, and before a wrong state is given up.
`TestNothingIsServedOfBlocksThatAnotherBinaryHasReplacedAndPruned` failed before. It runs real processes, in place of the marked unit test of that name.

An old `tx_index.db` that is put beside a newer `state.db` is now noticed, by a mark in both folders, and rebuilt as in the migration. `TestAnOldIndexThatIsPutBesideNewerResultsIsChecked` failed before.

**Still open.** `tx_index.db` has no sign of a rollback, as the table above shows, so the only safe rule would be to serve none of its pruned blocks. That would hide the history of every chain that adopts the module, which 0.2.0 promised to keep, and an unmodified node serves the same entries. It was not built.
The node's own index is also believed, but for its last block, if `state.db` is lost between another binary's rollback and this node's next start, since only `state.db` shows that binary.
`TestNothingIsServedOfAWrongExecutionInCometBFTsIndexWhoseBlockIsPruned` is marked as expected to fail.

## After 0.3.0: no worse than an unmodified node

A review proposed to leave `tx_index.db` unread, and to set `index.db` aside whenever `state.db` is lost. Either hides the only copy of pruned transactions, on every adopting chain and after every repair, to guard against a wrong execution that few nodes have had. So neither was built.

What was worse than an unmodified node is mended. There, a binary that executes a block again writes over the wrong result. Here it wrote the right one to `tx_index.db`, and once `state.db` was lost the node preferred the wrong one in `index.db`. The node never adds to `tx_index.db` a block that `index.db` has. So a block in both was indexed later by another binary, and if its results are gone, `index.db` now gives it up. Nothing becomes unsearchable.
`TestBlocksThatAnotherBinaryHasReplacedAreServedFromItsIndexOnceTheResultsAreLost` runs that on processes.

What is left is an entry of a wrong execution that no binary has indexed again, and whose block and results are gone. Nothing in the home tells it from a true one, and an unmodified node serves it too. It is not narrowed further.
