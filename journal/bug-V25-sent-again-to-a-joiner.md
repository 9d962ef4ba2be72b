# V25. A node without the block in its index gave code 32 to bytes that were saved

**How it showed.** It is what [V17's fix](bug-V17-sent-again.md) left. A node that joined after a payment's block, or that keeps no index and has been restarted, answered the same bytes with code 32, which a wallet may take for final.

**Cause.** The state shows that a sequence is used, and not by which transaction.

**Fix.** Such a node gives a code only if the state shows a sequence of the transaction's unused, or its index shows the other transaction that used it, by the event `tx.acc_seq`.
Otherwise it gives an error that says `may have been saved`, and ends with the application's own words. That goes for every code, since a repeat can fail on its fee or its deadline first.

**What was considered.** An error in place of every code 32 for a sequence that is too low. Nearly every new validator has joined, and clients go by that code to read their sequence afresh.

**Tests.** `TestANodeWithNoIndexGivesNoCodeToBytesThatWereSaved` and `TestANodeThatLacksOldBlocksGivesACodeOnlyIfOtherBytesUsedTheSequence`, in `node`, failed before.

**Cost.** A client whose sequence is stale gets that error, and not code 32, if the sequence was used before the node's first block, or the node indexes no such events.
An unordered transaction has no sequence, so such a node gives every refusal of one as that error. A refusal there costs a read of the state, and may cost a search.

**Two doubts of an internal review.** An unordered transaction could have passed for the one that used sequence 0. SDK 0.53.9 leaves no such event of one, but a chain's own ante handler may, so the node now reads the claims of what it finds: `TestAnUnorderedTransactionIsTheRivalOnlyOfItsCopies`.
And a stranger's refusals, which need no signature, were looked into with no turn and no bound on how many at once. A quarter of the cores now do that, in order. A refusal that has waited 2 s for its place gets `catching up`: `TestOnlyAFewRefusalsAreLookedIntoAtOnce`.
No such attack was run. One search still has up to 200 ms.
