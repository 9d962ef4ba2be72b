# M86. A held set shed nobody for silence, nor when the gate armed

**Found by** the internal test of the module's latest fixes, 9 January (chain5/2 and 6), and by reading in the test of holds and notices.

**How it showed.** During a hold, a validator that had stopped cleanly kept its seat past `shed_after`, and was slashed. A crash of 20% then stalled the chain.
Dead members of both sets, with 1% of the power, kept the gate shut. And a leaver had a seat at L.

**Cause.** `Shedding.Held` ran only the last resort for leavers, and not `Shedding.Next`.

**Fix.** It runs both, on the last offer that was applied. Until the gate is armed, leavers are left to the last resort, as before: a first form gave them to `Next` too, and three tests of holds then saw other seats.

**Tests.** `TestAHeldSetShedsTheLongSilentWithinItsCap`, `TestAHeldSetShedsItsLeaversWhenTheGateArms`.

**Cost.** During a plan, an update that is held for a seated, silent validator can now be applied without it after `shed_after`, and not only after `max_hold`. Its new stake lies idle, as any delegation to the shed does.
