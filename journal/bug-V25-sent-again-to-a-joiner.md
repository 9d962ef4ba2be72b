# V25. A node without the block in its index gave code 32 to bytes that were saved

**How it showed.** It is what [V17's fix](bug-V17-sent-again.md) left. A node that joined after a payment's block, or that keeps no index and has been restarted, answered the same bytes with code 32, which a wallet may take for final.

**Cause.** The state shows that a sequence is used, and not by which transaction.

**Fix.** Such a node gives a code only if the state shows a sequence of the transaction's unused, or its index shows the other transaction that used it, by the event `tx.acc_seq`.
Otherwise it gives an error that says `may have been saved`, and ends with the application's own words. That goes for every code, since a repeat can fail on its fee or its deadline first.

**What was considered.** An error in place of every code 32 for a sequence that is too low. Nearly every new validator has joined, and clients go by that code to read their sequence afresh.

**Tests.** `TestANodeWithNoIndexGivesNoCodeToBytesThatWereSaved` and `TestANodeThatLacksOldBlocksGivesACodeOnlyIfOtherBytesUsedTheSequence`, in `node`, failed before.

**Cost.** A client whose sequence is stale gets that error, and not code 32, if the sequence was used before the node's first block, or the node indexes no such events.
An unordered transaction has no sequence, so such a node gives every refusal of one as that error; no test covers that. A refusal there costs a read of the state, and may cost a search.
