# M88. An upgrade from 0.2.0 during a hold can refill the cap once

**Found by** the internal test of the module's latest fixes, 9 January (chain5/4).

**How it shows.** Under 0.2.0, 31% is shed, and moves its stake to an absent newcomer, so the update is held. The chain upgrades, and 23% stops and is shed too. The seats are 46% of the held set, and a third of them is 15% of its stake.

**Cause.** 0.2.0 stored only what the present offer gave the shed. Once their stake has moved, no state says what the held set lost, which the fix for [M65](bug-M65-a-hold-refills-the-cap.md) needs.

**Fix.** The migration marks a set from which anyone is shed (`unseated_unknown`). While the mark stands, a hold changes no seat, as under 0.2.0. The first block that holds nothing removes it.

That ends two more ways to the same harm, which the tests of this fix showed. A hold could begin in the upgrade's own block. And a shed validator's heartbeat seated it with stake that was delegated during the hold.

**Tests.** `TestAHoldThatBeganUnderVersion2KeepsItsCap`, `TestAHoldThatBeginsInTheUpgradesBlockKeepsItsCap` and `TestAHoldThatBeganUnderVersion2SeatsNoneOfTheHeldStake`. `TestAHoldGivesSeatsBackOnceThatOfVersion2HasEnded` shows that the mark goes.

**Cost.** One more field, in the state and in exports. Until that one hold ends, the shed get no seat back, and a clean stop within the true cap can stall the chain until that node is started again.

**Weighed, and not built.** Working the loss out from `shed_allowance`. That is of the set at approval, and stake may have moved before the hold.
