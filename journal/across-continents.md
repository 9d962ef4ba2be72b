# Peak traffic across continents

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

**Problem.** With validators 100 ms apart the chain committed about 1,700 payments a second, and `peak.toml` offers 1,875 on average and 3,000 in
bursts. The backlog fed itself, and payments waited a minute or more.

All figures are from virtual machines with four cores, one validator on each, and 50 ms added to what each sends. **The machines differ in speed by
two times, and one machine differs from minute to minute.** We replaced two that lost over a quarter of their time to their hosts. Each row is one run, and no
run is left out. The scenarios are in [bench/scale](../lab/bench/scale).

## Where a block's time went

[`blocktime`](../lab/bench/blocktime/main.go) reads the stages from CometBFT's own log, so it measures old and new alike. These are milliseconds on one validator.

| | Block | Pause | Lost rounds | Proposal | Prevotes | Precommits | Execution and commit, beyond the votes |
|---|---|---|---|---|---|---|---|
| Old, 2,800 a second offered, a quarter dead | 3,733 | 89 | 973 | 378 | 479 | 149 | 1,663 |
| New, the same, in its first minute | 2,096 | 228 | 249 | 289 | 415 | 211 | 702 |
| New, 1,500 a second, none dead | 799 | 371 | 0 | 14 | 179 | 132 | 102 |

A block cannot be proposed until the last is executed, since its header has the app hash. So a block takes a fixed time F, and then s for each payment,
and at a rate R it takes F / (1 − R·s). At 3,000 a second that is unbounded once s reaches 333 µs, and s was about 370: 250 in execution,
80 in CometBFT's saving and publishing, and 40 in writing the trees. **We had guessed that distance was the problem. It only set F; the collapse came from s.**

## Lowering F

| Design | Verdict |
|---|---|
| Blocks rebuilt from the mempool | Not built. The list of a block's transactions is under no signature, so it could not be passed on until the block was rebuilt, and each hop would spend a round trip on what it lacked. |
| Transactions sent straight to the next proposers | Not built: validators behind sentries cannot be reached. A client's transaction is pushed to six peers, not three, which spares most of them a round trip. |
| More peers among the largest validators | Not built. It is the operators' choice, and a rehearsal that assumed it would flatter us. |
| **A relay** beside CometBFT's gossip (dc6b226) | Built. Each part of a block proves itself against the signed proposal, so it can be passed on at once, by a node that is still executing the block before. It needs one new flag in one message. |
| **Sending a proposer's block unasked to those who asked for its last** (3836249) | Built. It saves the relay's one round trip. |
| **A pause that shrinks with what waits** | Built. Only the proposer needs to hurry, since the others prevote as soon as they have a block. We first meant to count the pause from the last round's start, but then nodes drift apart. |
| **Hurrying a proposer that is new or has missed a height** (454db0f) | L to L+1 fell from 4.6 s to 2.2. But nodes differ on who is late, their votes split, and such a round cost 2.8 s: more than waiting would have. |
| **Ending a round once a third has voted for no block** (376331d) | That mended it. The longest time between blocks fell from 4.05 s to 2.7. |

## Lowering s

| Change | What it saved |
|---|---|
| A transaction's branches keep a short list, and an account is decoded once (3855e13) | Too little. With a quarter dead the chain still committed about 1,700 a second. |
| **An ordinary payment's fee and coin go straight to the stores** (2b36ef1), and events are published off consensus's thread | 172 µs a payment to 109 in the benchmark, and about 2,200 a second |
| Other cores read and hash what the block will touch (a3a7f82) | Time on the executing thread, for perhaps 40 µs more in all. We did not measure it alone. |
| **A trusted peer's payment is skimmed**, not decoded (28a7f42) | Checking fell from about 205 µs to 110 |
| Results are spelt without reflection, and compressed (502a1ed) | From a block's precommits until a wallet sees it: 1.24 s to 0.65 at the median, with the row above |
| Transactions' events are published only if somebody may be listening (cf4ba2a) | About 5% of the CPU, by the profile |
| Queries and peers' transactions wait while a node lags (6275527, taken out in 3bb80c8) | Nothing that we could see: its one run was the worst since the second. That may have been chance, since the largest validator also served most clients in it. |

The second row repeats the SDK's logic, which we had ruled out in [the first round](execution.md). We looked for a general way first. Running transactions side by side fails, because every
one writes the fee collector's balance and the count of records. Running the ante handler ahead and replaying its effects would move the work and not lessen it.
So the shortcut is opt-in, and leaves every doubt to the SDK. **Our own comparison with the SDK passed at once, and still missed a difference**, which [a fuzzer then found](internal-review-7.md).

### Past BaseApp

After those, much of a payment's time on the executing thread was no longer its own. BaseApp copies a large context dozens of times, branches the state
twice, converts the events twice, and finds the signers by reflection. It has no hook for executing a transaction in its place, and we may not fork it.

| Design | Verdict |
|---|---|
| The ante handler does everything, and returns an error that stands for success | Not built. BaseApp has by then paid for most of what we meant to avoid. |
| Our own loop over the block, with `SimDeliver` for what is not ordinary | Not built. We would own the order of a block's hooks, and optimistic execution. |
| Our own decoder for ordinary transactions | Not built. It would have to refuse exactly what the SDK's does, down to bad UTF-8 in a memo, or the chain forks. |
| **The decoder executes an ordinary transaction at its turn**, and a streaming listener puts the result in its place (42817a2) | Built. It knows only how a transaction succeeds. One that fails leaves no trace, and BaseApp then runs it. |
| A profile-guided build, from the profiles of two saturated validators | Worse, to our surprise. The benchmark went from 79 to 84 µs a payment to 88 to 96, and from 38 kB of garbage to 57, in three alternated pairs. We did not find out why. |

The benchmark, which includes checking signatures and committing, went from 116 to 136 µs a payment to 89 to 95 on a busy machine, and from 620 allocations to 452.

We also tried having the rehearsal's gateway leave a lagging node sooner. It would have improved the figure by changing the instrument, so it was never run.

## `peak.toml`

Every run that ended passed the audit, with nothing refused or lost, and at most 5.6 GB resident.

| Run | Code | Slowest before the plan | While syncing | Across the switch | After | A quorum ready | Killed nodes back |
|---|---|---|---|---|---|---|---|
| 1 | 3836249 | 8.9 s | 9.6 | **17.3** | 10.4 | 70.75 | 22.8 |
| 2 | **Old**, 1fe8df1 | At most 12.1 | About 30 | **59.2 and rising**, with 7 refused | We stopped it there | About 175 | |
| 3 | 502a1ed | 5.7 | 6.6 | **9.4** | 7.6 | 62.25 | 22.2 |
| 4 | 376331d | 5.4 | 5.8 | **8.06** | 7.99 | 61.75 | 25.0 |
| 5 | 4bcce70 | 6.0 | 6.9 | **9.2** | 6.3 | 60.75 | 30.3 |
| 6 | cf4ba2a | 6.5 | 5.2 | **7.94** | 6.6 | 60.25 | 21.6 |
| 7 | 6275527 | 7.9 | 7.6 | **11.1** | 5.9 | 63.0 | 22.5 |
| 8 | 01c05c8 | 5.8 | 4.0 | **9.2** | 6.2 | 60.75 | 21.9 |

The aims are 8 s in three runs of three, and a quorum in 60 s. Neither was met by then; [both are now](#the-last-runs).

In the last four runs the slowest payment was not at the switch itself. It came some ten seconds before, when a burst met 28 joiners reaching the tip, with a fifth of the old
power gone. The old nodes then serve archives, blocks and mempools to twice as many peers. In two of those runs most of the wait came after the block was decided: the node that the wallet was reading from had fallen behind.

## The other aims

All but the last have 20 validators and no handoff.

| Aim | Old (1fe8df1) | On the way | Last run | |
|---|---|---|---|---|
| At a steady 1,500 a second, the slowest 1% within 2.5 s | Not run here; 3.8 to 5.2 s earlier | 3.96 s with the relay alone, but with a client's machine overloaded; 2.79 s at a3a7f82 | **1.85 s**, and 2.36 s at the slowest (502a1ed) | Met |
| With a quarter of the power dead, 2,800 a second for two minutes | About 1,400; waits over 70 s, and 24,000 refused | About 1,700; 2,200; 1,900 with a machine that was then replaced; and 2,800 for 50 s, falling to 1,900 | **2,612**, with waits rising to 22 s, and none refused (01c05c8) | Missed |
| At one site, 4,000 a second | Not run here; 2,950 earlier, on other machines | About 2,650 | **About 3,200** for a minute, and 2,750 over two (01c05c8) | Missed |
| 30 GB for 12 joiners, all ready within 7 minutes | Not run here; 11 minutes earlier | | **307 s**, with at most 5.6 GB resident (01c05c8) | Met |

We stopped the runs that had plainly failed, so those have no audit. One more, of the old code at 1,500 a second, never started, because its ports were still in use.

**Overload did not yet degrade gently.** In the last run at one site, the rate fell to about 2,100 a second once the mempools were full and clients were being refused and sending again.
The collector and the checkpoints had begun by then too, and we have not separated the causes.

## The last runs

Four changes followed: [getting past BaseApp](#past-baseapp), [revising pages in the store](store-revisions.md), [cheaper lookups and a line at a full mempool](waiting-in-line.md), and [joining in fewer round trips](sharing-a-disk.md).
They were measured together, so we cannot say what each gave. These are all the runs of `peak.toml` since, in their order, on one set of 54 machines. None of the machines was replaced.

| Code | Slowest before the plan | While syncing | Across the switch | After | A quorum ready | All ready | Killed nodes back |
|---|---|---|---|---|---|---|---|
| b3c7f8b | 4.7 s | **6.4** | 6.0 | 4.2 | 52 | 60.25 | 16.4 |
| [afa3800](../lab/bench/scale/reports/peak-1.json) | **6.6** | 6.4 | 5.7 | 4.5 | 47.5 | 132 | 17.6 |
| Old, 1fe8df1 | At most 12.2 | At least 27.4 | **36.8 and rising** | We stopped it at the handoff | About 150 | | |
| [afa3800](../lab/bench/scale/reports/peak-2.json) | 4.8 | 3.0 | **7.1** | 4.3 | 44.5 | 52 | 24.9 |
| Old, 1fe8df1 | | | **54.3 and rising** | We stopped it six blocks before the handoff | | | |
| [afa3800](../lab/bench/scale/reports/peak-3.json) | 3.6 | 3.9 | **7.0** | 4.3 | 47 | 56 | 16.3 |

**No payment waited 8 s, in three runs of three.** The further aim of 5 s is not reached. Each new run passed the audit, with nothing refused, lost or refunded, and at most 5.6 GB resident.
The old code was given six minutes each time, to spare the machines, so its figures are lower bounds and it has no audit. We did not look into the joiner that took 132 s.
Two changes came after afa3800: the pacing of imports was taken back, which b3c7f8b did not have either, and [a reconnected node refuses sooner](internal-review-11.md#the-failure).

| Aim | b3c7f8b | afa3800 | |
|---|---|---|---|
| At a steady 1,500 a second, the slowest 1% within 2.5 s | | **1.8 s** | Met |
| With a quarter of the power dead, 2,800 a second for two minutes | Held. The median wait was 3.1 s in the first ten seconds and 3.2 in the last, and the slowest was 7.8. | Held: 3.0 s, 3.1 s and 7.8 s | Met |
| At one site, 4,000 a second | **3,281**, with waits of up to 41 s and 283 refused | **3,665**. It kept up for 80 s, and then waits rose to 18 s. None was refused. | **Missed** |

The reports give 2,721 and 2,743 a second for the second row, because they count from a standing start and leave out what is under way at the end. Each payment was committed, and no queue grew.
The old code was not run again for these three, and 30 GB was not repeated.

With 7 validators at one site, at 42817a2, the chain committed 3,367 a second. Five of those shared their machines with other chains' nodes.

## What is left to try

At one site the validators' machines are nearly 90% busy, at about 700 µs a payment, and no part of that is large. These shares are from one validator at b3c7f8b.

| | Share of the node's CPU |
|---|---|
| Checking peers' transactions, half of it their signatures | 17% |
| Executing | 13% |
| Checkpoints. When they take most, the chain falls behind. | 7 to 19% |
| The RPC | 10% |
| Collecting garbage | 5 to 11% |
| Decoding and reading ahead | 7% |

- 4,000 a second needs about a tenth less work in all. Checkpoints could be written uncompressed while the node lags.
- CometBFT marshals a block's results twice on consensus's thread, which is 15 µs a payment. Mending it means replacing a private field.
- Overload is gentler, but not shown to be harmless: at b3c7f8b the rate fell from 3,600 to about 3,100 as the mempools filled, and at afa3800 they did not fill.
