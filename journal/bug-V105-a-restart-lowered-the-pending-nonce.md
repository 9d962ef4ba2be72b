# V105. A restarted EVM node denied a payment that it had accepted

**Found by** the internal test of clients, 9 January 2027 (clients5/1).

**How it showed.** Just after a restart, the pending nonce left out a payment that had a hash, and a lookup gave `null`. The wallet's next payment then replaced it.

**Cause.** The EVM's pool takes nothing until it has heard of two blocks, and only then can the node offer it what it keeps. The server answered meanwhile.

**Fix.** Pending nonces, lookups that find nothing, and new transactions wait for that offer, by `Running.OfferedSince`. After 15 s they say `catching up`.

**Test.** `TestANodeThatRestartsDoesNotDenyWhatItHasAccepted` fails without it.

**Cost.** A node that restarts in a stall gives no pending nonce until blocks come.

A pending nonce still counts only what has reached that node, as on any Ethereum node. That explains the low ones that [a review](internal-review-25.md#leads) saw at nodes which lacked an earlier transaction.
