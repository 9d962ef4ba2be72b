# K4-22. An update that lacks a live quorum is applied after `max_hold`, and stalls the chain

**Found by** the internal test of known bugs, January 2027 (known/K4-22).

**How it showed.** A newcomer bonded 40% with no node, and blocks stopped when the hold ran out.

**Cause.** `Rules.Hold` stops waiting, and only those who have a seat can be shed instead.

**Fix.** No time ends a hold. After `max_hold` the chain raises its alarm, which names the largest absentee. A hold also outlasts the plan under which it began, or a cancellation would have applied the update.
Silent stakers that have seats are still shed at `max_hold`, if that gives the update a live quorum.

Applying the update without the newcomer was not built. A provider's set must be seated as it is, and to leave out over a third is beyond the cap on shedding.

**Cost.** The set can stay outdated for any time, under the alarm. A third of the power that runs only the SDK's own `start` command, and so sends no heartbeat, is no longer seated after an hour.

**Tests.** `TestAnUpdateThatWouldStallTheChainStaysHeld`, through a cancellation and an export, and `TestAnUpdateWithoutALiveQuorumIsHeld`.
