# B235. A fault that was aimed at the handoff struck an arming that was withdrawn

Found by an internal review of [the runs at full size](at-full-size-again.md), and listed there as U12.

**How it showed.** Two runs of `consortium.toml` were to cut off a quarter of the new voting power at `handoff-1blocks`. The gate armed, and then withdrew. The partition struck all the same, and was over 40 s or more before the real handoff. The reports gave waits of 4.4 and 4.7 s "at the switch", and nothing said that nobody was cut off.

**Cause.** Such a trigger counted from the first L that was ever announced, even after that was withdrawn or put off.

**Fix.**

- `handoff-1blocks` waits for a status that says that the swap was returned. That is the status of block L-1 itself, so the fault comes at the same height as before, and only at the real one.
- `-2blocks` and `-3blocks` come before anyone can know. They count from the L that is announced at the time.
- The report marks any of them that was not in force between its place before the real L and L+1, as `missed_handoff`, and its headline names the fault.

| Also weighed | Why not |
|---|---|
| Strike again at each arming | A fault that itself shuts the gate would then keep it shut for ever. |
| Hold the fault until the real handoff | The same, and it would outlast its `for`. |
| Fail the audit | A random scenario's fault may rightly make the gate withdraw. That is the product at work. |

**Cost.** `handoff-1blocks` comes one query later than the news of that block. With very short blocks on a starved machine it may come after L+1, and the report then says so.

**Tests.** `TestTheLastBlockOfAnArmingThatIsWithdrawnOrPutOffIsNotStruck` and `TestTheHeadlineSaysThatAFaultMissedTheHandoffThatItWasAimedAt`. `TestWhenEachTriggerComesDue` asserted the old behaviour, with strikes at 17 and 19 for an L of 20 that was withdrawn at 16. It now wants 27 to 29, for the real L of 30.

**Not done.** `consortium.toml` has not been run at full size since.
