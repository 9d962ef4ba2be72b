# M110. A long run of absent proposers makes slow blocks after the handoff (open)

It is the price of [shedding only on notice](shedding-on-notice.md). Under 0.3.0's default such validators were passed over, or kept the gate shut ([M12](bug-M12-neighbours.md)).

**How it shows.** Over four new validators whose turns are adjacent never come. Once its patience ends the gate opens, and each costs a round. At CometBFT's default timeouts, five make gaps of 10 s or more for 80 s, which breaks 4.3. Eight made one block take 64 s, which breaks 4.1.
That recurs in each turn of the set, until they come or their source removes them. Our nodes, of either kind, [do not wait for a dead proposer](never-wait-for-the-dead.md): five cost L+1 5 to 7 s in [two rehearsals](shedding-on-notice.md#what-it-costs). By [extrapolation](bug-M12-neighbours.md) they break 4.3 at 15 to 25 in a row, or sooner if short of cores.

**Three promises conflict.** To wait for good breaks 4.4. To pass them over lets under a third of the stake fork the chain ([N5](bug-N5-22-percent-can-fork.md)). To seat them costs time alone, and what any CometBFT chain with that set would lose.

**Ways out.** `status` names the missing during the wait. A plan may set a longer `patience`, or `shed_after`.

**Left to try.** [Two designs](shedding-on-notice.md#breaking-up-a-run-with-no-cost-in-safety) would break such runs up.

**Test.** `TestAbsentProposersThatTheGateLetsThroughDisruptForAMinuteAtMost` is marked for "after its patience".
