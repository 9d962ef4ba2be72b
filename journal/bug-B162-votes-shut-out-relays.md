# B162. A rush of votes has relays refused (open)

**Found by** an internal review of 0.4.0, on real nodes.

**How it shows.** Over 900 votes between two blocks have further votes and relays refused, although the mempool is otherwise empty. 17 of 30 relays, and half of the votes, were told that there was no room.

**Cause.** The class for relaying and governance has a tenth of the pool as its cap, and not as a reserve.

**Not fixed,** and nothing was tried yet. Let that class overflow into the payments' room, and keep a part for relays.

**Test.** `TestVotesMayUseTheRoomThatPaymentsLeave` is marked as expected to fail.
