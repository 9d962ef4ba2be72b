# M12. Dead members of both sets kept the gate shut once the cap was used up

**Fixed.** [The wait for absent proposers now ends](shedding-on-notice.md), and the test is unmarked. The price is the first way out below, which is listed as [M110](bug-M110-a-run-of-absent-proposers.md).

**Found by** the review of [passing over](passing-over.md). It had been listed as a limit.

**How it shows.** A third of a list is shed. Five small validators that are in both sets then die, and no handoff comes, though 95% of the new power is ready. The old set carries on. A source that jails them ends it, and so does a plan without them.

**Cause.** CometBFT puts whoever stays ahead of all newcomers, so they may have the first turns after the swap. Only leaving the old set resets that, and the cap forbids it.

**Weighed, and not built.** Each way out breaks another promise. To open the gate risks over a minute of lost rounds (4.3), to shed past the cap makes a fork cheaper, and to leave them out of L+1 breaks 1.5.
To shed them and seat as much again under a key that was shed earlier keeps the cap, but breaks 6.3. Waiting is the safe choice.

**Left to try.** Where the module knows the true priorities, the gate could go by those, and would then stay shut less often.

**Test.** `TestDeadMembersOfBothSetsDoNotKeepTheGateShutOnceTheCapIsUsed` is marked.
