# B108. Nodes with every block said "may have been saved" of bytes that never ran

**Found by** an internal review of 0.4.0, on standard and fast nodes.

**How it showed.** A payment failed for its fee, and so used up its sequence. Another with that sequence was then told, by every node and for good, that it may have been saved in a block that the node cannot search.

**Cause.** The node looks for whatever used the sequence by the ante handler's events, and a failure in that handler leaves none. A whole index counted as proof only while the sequence was unused.

**Fix.** If the index has every block, lacks the hash, and has no event for that sequence, the node gives the code. Neither the bytes nor a copy took effect, since a copy that got past the ante handler would have left the event. That holds only on a chain whose handler emits such events, so the index must have at least one.

To index each transaction's claims from its bytes was weighed. It would also serve pruned nodes, and those whose `index-events` lacks `tx.acc_seq`. But it would decode every transaction that is indexed, and could not speak for the blocks that are indexed already. Those nodes still say that they cannot tell, and the second kind now names the setting.

**Test.** `TestBytesGetACodeIfARivalThatFailedHasUsedTheirSequence` failed before.

**Cost.** None.
