# F30. A standard node that started again as a fast one did not offer what it had carried

Found by an internal tester of the mempools.

**How it showed.** A standard node that alone held a payment was stopped, and started with the fast switches on. The payment was never saved. Without the change of kind it was.

**Cause.** Only the standard mempool read `data/carried-txs`, which [V30's fix](bug-V30-stopped-below-its-peers-start.md) writes at a stop.

**Fix.** A fast node reads the file too, by the same code and so by the same rules. Until it has, it answers broadcasts with `catching up`.

**Test.** `TestAStandardNodeThatStartsAgainAsAFastOneOffersItsPayments` failed before.

**Cost.** None, unless there is such a file.

**Limits.** The other way about, a standard node does not read a fast one's log, and [removes it](bug-F34-a-log-outlives-a-change-of-kind.md). A fast node says yes only with the block.

A review asked whether the wait has a bound. Past catching up, and 20 s for its servers, it is only for room in the pool. What a stop has left is dropped at the first block that has anything else, and blocks that have nothing else make room. In a stall no broadcast could get a yes anyway.
What a node left when it restarted itself waits for room as a client's would, and ahead of them, since to drop it would lose a yes.
