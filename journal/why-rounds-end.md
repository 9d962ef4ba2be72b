# Why rounds end

**The problem.** [At Larkspur's peaks](larkspur-at-its-peaks.md) a fifth of the blocks took a second round with nobody dead (U61), most of them sooner than `timeout_propose`. So our own rules had ended them, and nothing recorded which.
An internal review read the code, and suspected [the grace for a proposer that is behind](a-proposer-that-is-behind.md). Its second suspect was a late pulse.

## On one machine

Eight fast validators shared four cores, with `GOMAXPROCS=2`, a varied load and peaks. A build that logged each step and each timeout showed, for every lost first round, which rule had ended it and when its proposer did propose.
The steal was at most 1% in each run. Before the change:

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

`Wait.End` is now a pure function of the facts, and names its reason. Nodes log and count that, and a rehearsal reports it.

## What it gave

On the third network above, 2 of 230 blocks took a second round, which is 0.9%. The slowest payment waited 2.2 s, where it had waited 3.4.

**The handoff.** This is `surge.toml` with its faults, 400 payments a second and no links, old and new in turn.

| Seed | The hung validator's turn | The slowest payment, before | After |
|---|---|---|---|
| 1 | L+4 | 1.05 s | 1.03 s |
| 2 | L+2 | 1.09 s | 1.03 s |
| 3 | L+4 | 0.96 s | 1.00 s |

**Cost.** A proposer that goes on pulsing while it is stuck in the last block is waited for in whole, once. By its next turn it is further behind.
