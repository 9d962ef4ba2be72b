# M88. An upgrade from 0.2.0 during a hold can refill the cap once (open)

**Found by** the internal test of the module's latest fixes, 9 January (chain5/4).

**How it shows.** Under 0.2.0, 31% is shed, and moves its stake to an absent newcomer, so the update is held. The chain upgrades, and 23% stops and is shed too. The seats are 46% of the held set, and a third of them is 15% of its stake.

**Cause.** 0.2.0 stored only what the present offer gave the shed. Once their stake has moved, no state says what the held set lost, which the fix for [M65](bug-M65-a-hold-refills-the-cap.md) needs.

| Weighed, and not built | Why |
|---|---|
| Work the loss out from `shed_allowance` | That is of the set at approval, and stake may have moved before the hold. |
| Count the cap as used until that hold ends | It is the fix left to try. It needs another stored field, and clean stops within the true cap would then stall the chain. |

Until then, do not upgrade while `changeover status` shows both a held update and shed validators.

**Test.** `TestAHoldThatBeganUnderVersion2KeepsItsCap` is marked.
