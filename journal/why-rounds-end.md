# Why rounds end

**The problem.** [At Larkspur's peaks](larkspur-at-its-peaks.md) a fifth of the blocks took a second round with nobody dead (U61), most of them sooner than `timeout_propose`. So our own rules had ended them, and nothing recorded which.
An internal review read the code, and suspected [the grace for a proposer that is behind](a-proposer-that-is-behind.md). Its second suspect was a late pulse.

## On one machine

Eight fast validators shared four cores, with `GOMAXPROCS=2`, a varied load and peaks. A build that logged each step and each timeout showed, for every lost first round, which rule had ended it and when its proposer did propose.
The steal was at most 1% in each of these runs. Before the change:

| How speeds were made uneven | One way | A second | Blocks | Second rounds | The grace, one block behind | The grace, further | Silent |
|---|---|---|---|---|---|---|---|
| `nice` 1 to 11, on full cores | 50 ms | 700, and twice that | 312 | 3.8% | 3 | 1 | 8 |
| The same | 150 ms | 950, and 1.4 times | 133 | 3.0% | 4 | 0 | 0 |
| **Three, with 31% of the power, run for 22 to 33% of each 30 ms** | 100 ms | 600, and 1.4 times | 227 | **8.8%** | **13** | 4 | 3 |

The second run failed its audit, because the wallets were short of cores too. We had guessed that starving all of the nodes would show the fault. It hardly does, since the quorum is then as slow as the proposer. It takes a quick quorum and a slow rest, as on rented machines.

- **The grace was the cause.** In 12 of those 13 rounds the proposal was signed within 400 ms of the height's start. Nil votes were cast at about 290 ms, while it was on its way. Some of the victims were full-speed nodes, whose last pulse was merely older than the commit.
- **No late pulse was.** Every proposer that was taken for silent reached the height 1 to 5 s after the first node. Pulses from three blocks behind are not heard.
- **Neither `timeout_propose`, `timeout_prevote` nor `timeout_precommit` began the loss of any of the 36.** So they stay as they are. Larkspur's blocks are larger and take more hops, and 10 of its first 26 may have waited out a timeout. The reasons will now tell.

## The rule

| Option | Verdict |
|---|---|
| A longer grace | Not built. It keeps the polling, and any constant is wrong for some distance. |
| No wait at all for a proposer that is two blocks behind, as the review proposed | Not built. With a block every 220 ms, a healthy proposer's last pulse is often that old. |
| **One block behind is no fault. Two, by both its pulse and its votes, gets the quarter that any doubtful proposer has.** | Chosen. It is judged again when that time is up, so nothing polls, and one that has caught up keeps its whole time. |

The grace had a second use: it ended the wait for a hung proposer whose pulses had been uneven, and which is otherwise not missed for up to 4 s. Joiners' pulses are like that just before the handoff.
So a proposer that had not executed the last block now gets no allowance for unevenness, and is missed after 600 ms.

**That was not enough.** We had expected the same handoff as before, and three seeds agreed, but in none was the hung validator the first proposer. When it is, and hangs just as L is committed, the handoff took 0.3 s longer.
So a proposer with no recent vote, as every newcomer is, is missed after 300 ms. Like the grace, that is never under an eighth of `timeout_propose`, so operators who allow proposers long still get that.

`Wait.End` is now a pure function of the facts, and names its reason. Nodes log and count that, and a rehearsal reports it.

## What it gave

The third network above, old and new in turn. All four audits passed.

| Seed | Rule | Steal | Blocks | Second rounds | Of a proposer one block behind | Median wait | Slowest |
|---|---|---|---|---|---|---|---|
| 5 | Old | 1.0% | 227 | 8.8% | 13 | 0.88 s | 3.4 s |
| 5 | New | 0.7% | 230 | **0.9%** | 0 | 0.85 s | 2.2 s |
| 6 | New | 2.3% | 226 | **3.5%** | 0 | 0.88 s | 3.3 s |
| 6 | Old | 1.9% | 233 | 16.7% | 13 | 0.93 s | 3.0 s |

That meets the needed 5%, and the aim of 1% in one run of two. The slowest wait did not clearly change: it comes from the peaks. Larkspur was not run again for this entry.

**What stands in the way.** The ten rounds that were still lost belonged to the three slow nodes, when they were two or more blocks behind. They reached the height 0.4 to 4.3 s after the first node, and seven of them over a second after.
Eight of those heights took 0.1 to 0.2 s more than an ordinary one, so waiting would mostly be worse. The floor is thus the share of turns that fall to machines that cannot keep up.

**The handoff.** This is `surge.toml` with its faults, 400 payments a second and no links. Each figure is one run.

| Seed | It hangs at | Its turn | From L to L+1: old; with 600 ms; with 300 ms | The slowest payment, likewise |
|---|---|---|---|---|
| 1 | L−1 | L+4 | 0.32; 0.30 s | 1.05; 1.03 s |
| 2 | L−1 | L+2 | 0.27; 0.25 | 1.09; 1.03 |
| 3 | L−1 | L+4 | 0.31; 0.25 | 0.96; 1.00 |
| 31, the scenario's own | L−1 | L+1 | 0.55; 0.65; **0.42** | 1.06; 1.05; **1.01** |
| 31 | L | L+1 | 0.67; 1.00; **0.68** | 1.11; 1.42; **1.11** |

The last row again, on the final build and with 8% steal, gave 0.71 and 1.24 s.

**Cost,** by the rule and not measured. A validator that has been voting, and hangs in the block just before its turn, costs about 0.3 s more, once.
One that goes on pulsing while it is stuck in that block is waited for in whole, once. By its next turn it is further behind.
