# F3. One large transaction made a new home's peers hang up on it

**How it showed.** A node with `max_tx_bytes` of 4 MB sent 2 MB to one with 1 MB, which dropped the connection, and again each time that it came back.

**Cause.** The capacity of the channel followed the receiver's own setting.

**Fix.** It is a constant of the protocol, with room for a transaction of 4 MB, and none larger is ever sent. One that is over the receiver's limit is refused and doubted like any other.

**Tests.** `TestAStrangersLargeTransactionDoesNotPartTwoFastNodes`, and `TestALargeTransactionDoesNotCutANewHomeOffFromTheOldOnes` on real nodes. `TestWhatWaitsBehindLargeTransactionsCannotFillANewHomesPool`.

**Cost.** Any peer can have a node read a message of 5 MB. A transaction that no proposer's limit lets in still waits, with no yes, on the nodes that took it.
What its signers sent after it could fill those nodes' pools for nothing, so over 1 MB now counts as [heavy](bug-F5-no-block-takes-it.md).
