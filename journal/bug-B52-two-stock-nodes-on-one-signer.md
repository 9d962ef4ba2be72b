# B52. One of two stock nodes on a signer gave false notice, and never stopped (fixed in part)

**Found by** an internal review.

**How it showed.** During a plan, one of a validator's two nodes was stopped. It gave notice, the other's heartbeat undid that, and it gave notice again, for as long as the chain needed the key.

**Cause.** The stop took a notice that had been undone for one that had lapsed.

**Fix.** A heartbeat that counts, after this process has stopped sending any, is another node's. The stop then ends.

**Left open.** The first notice is still false. If the chain needs the key, it may remove the validator for a few blocks, until the other node's heartbeat brings it back. A seated key sends no heartbeats, so nothing shows the second node beforehand. Our nodes know by their leases.

**Test.** `TestAStopEndsWhenAnotherNodeOfItsKeyUndoesItsNotice`.
