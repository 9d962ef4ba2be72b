# N5. During a plan, a restart or a long halt costs a validator its seat, so one crash can then stall the chain

**Found by** the internal test of known bugs, January 2027 (known/N5, known/2).

**How it showed.** With three of four validators running, no block came.

**Cause.** Every clean stop gave notice, and a notice shed at once. A shed validator needs a block to get its seat back, so its return ended no stall.
The block after a stall also went by the commit from before it, and shed a running validator in favour of a dead one. And silence went by block times, which jump over a halt.

**Fix.** At a stop nobody can know whether the node will return, so the chain puts the choice off until it has to make one.

| Option | Verdict |
|---|---|
| No notices, or only on request | Not built. With the default rules, two validators of 20% that switch off five minutes apart would stall the chain, and whoever leaves has no reason to ask. |
| Shed a minute after the notice | Not built. It only moves the race: a slow restart loses its seat, and quick departures stall the chain. |
| **A notice sheds only if those who are neither silent nor leaving lack a quorum, and would then have one** | Chosen. An unmodified chain stalls in just those cases. |

- The node signs until that has happened, if the chain says that it must (`must_stay`), for 40 s at most.
- A notice counts from the block after its own, which has a commit from after any stall.
- The chain asks whoever has given notice for a heartbeat, so a restarted node undoes its notice, and a rolling restart does not add up.
- Stopped members of both sets would now hold the swap for `shed_after`. Like all who have given notice, they are shed once the gate is armed.
- A block adds to a silence, or to a newcomer's time unheard, at most 10 s more than the median of the last seven blocks took.

The first form of this rule stalled chains that 0.2.0 kept going. [M55](bug-M55-the-wrong-leaver-is-shed.md) has what it lacked.

**Cost.** A validator that has stopped counts against the quorum for `shed_after`, as it would on an unmodified chain, so a crash in that time can stall the chain where it did not.
If a third is away at once, those who gave notice are shed, and their return then ends no further stall. The longest stop goes from 80 s to 110 s.
Before its first plan, a chain now records the times of recent blocks while anyone is silent.

**Tests.** `TestNeitherARestartNorACrashCostsASeat` and `TestAValidatorWhoseStopWouldStallTheChainSignsUntilItIsShed` on real nodes. In the module, `TestARestartCostsNoSeatAndItsNoticeCountsOnce`,
`TestARollingRestartShedsNobody`, `TestRestartsInAStallDoNotStallTheChainAgain`, `TestHalfOfTheOldSetCanStopWithinSeconds`, `TestAHaltIsNoSilence` and `TestNobodyIsPassedOverForAHalt`.
