# M66. A restart during a hold still cost a seat whose stake had moved

**Found by** the internal test of holds and notices, 9 January (record5/2).

**How it showed.** Two validators restarted together, and came back with the lower powers of the held update. A crash of 28% then stalled the chain.

**Cause.** [M61](bug-M61-a-restart-in-a-hold.md) did not store the former seat. One that the offer lacked was not even asked for a heartbeat, or listed as shed.

**Fix.** That of [M65](bug-M65-a-hold-refills-the-cap.md). The chain awaits and lists all who are shed from the held set.

**Test.** `TestARestartInAHoldGivesTheHeldSeatBackThoughItsStakeHasMoved`.

**Cost.** None is left. M61's, a held delegation that was seated early, is gone too.

**Still open** for a key that the offer lacks. The fix reseated convicted keys too, so [M85](bug-M85-a-hold-reseats-a-convicted-key.md) undid that part, and eased the test from a withdrawal of 210 to 209.
An internal review of the changed tests found that on 9 January. The case of 210 is now the marked `TestARestartInAHoldGivesTheHeldSeatBackThoughAllItsStakeHasLeft`.

**Not tried.** Under staking, to withhold the seat only from jailed or tombstoned keys.
