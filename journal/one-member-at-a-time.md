# One member at a time

**The problem.** A plan holds the whole list, so of two amendments in the vote [the second fails](stale-proposals.md). A team that must drop a dead member waits out any other vote first, and a vote takes days.

## What the chain does with a change

| Option | Verdict |
|---|---|
| Store it beside the plan, as a rotation is, and seat it with no handoff | It needs its own wait for newcomers, and its own bound for light clients. That is a second gate. |
| Queue it, and make each a plan in turn | It is the simplest to explain. But with one of four dead, an addition whose newcomer never comes has no quorum, and blocks the removal that would mend that. |
| Edit the pending plan in place | A cancellation that was drafted for the first change would withdraw the second too. |
| **Apply it to the newest list, and make that a plan in place of any pending one** | Chosen. Such a cancellation fails as stale. |

Only the last was built. The changes are one more type of terms, so the proposal is still one `MsgPlan`, and the history has only whole lists. No other part of the module, and no courier, knows of them.

No plan can begin in the three blocks of a swap. Two votes that end a minute apart can meet just that, so the resulting plan is checked at once, stored, and begun in the block after the switch. A test passes the second change 0 to 17 blocks after the first.
A test that draws votes, edits, resignations and crashes at random found a gap in 2 seeds of 40. A change that came after the switch, but before the module had begun the next block, left the stored plan behind, and a third change then built on that. Only an upgrade or another module can plan there. Every plan now begins the stored one first.

## When it is stale

The first design had no basis, and only a condition for each member. But powers are ratios. If a whole list passes in between with powers of 10 in place of 1,000, a newcomer with 1,000 gets 96%.
So changes name the plan that spelt out the whole list, and each plan that is made of changes remembers it.

To drop one who has gone already could have been a harmless success. But a whole list might have given that member another key, and the summary would be false. It fails, as does a second change of one power.
Those who have resigned or been struck off stay in the stored list, and keys are compared by their heirs, so no validator can make its own removal fail.

## What the new plan keeps

A proposal that carried rules could undo a vote that changed them, so the message has none. The plan takes those in power, less what was voted for one handoff: the bonus, the overlap, and `shed_after`, which makes a fork cheaper.
A plan that is still pending keeps all three.

Members choose their own names, and can swap them during a vote. So the message has keys, the summary gives both, and `--drop` refuses a name that two have.

## What it costs

- Each change is a handoff, which ends a running overlap, and puts off the day on which the chain has settled. The summary says the first.
- A second change starts the gate's patience again.
- A change and a whole list still cannot both pass.
- A member can take a newcomer's name, and `--add` then refuses until one of them has another.
