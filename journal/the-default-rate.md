# The default node at 1,500 a second: where a block's time went

**Problem.** `default-rate.toml` must have no wait of 3 s, and gave 60.3, 18.2 and 6.7. [Our estimate](under-the-lock.md) of 276 µs under the application's lock should have allowed 3,600 payments a second.

All figures here are single runs on a crowded virtual machine (load average 35 to 280 on 32 cores), where the same code's cost moves by half from one minute to the next.

## The trace

A build that logged each hold of the lock ran the scenario on 7 cores, at 900 a second and 1 GB.

| Of a block's wall time, before the plan | µs a payment |
|---|---|
| Checks at admission, in two holds each | 270 to 560 |
| The block | 260 to 430 |
| Queries and simulations, on the relayers' node | 30 to 95 |
| Saving results, and the commit | 20 to 60 |
| The proposal, on its proposer | 15 to 40, and 380 once it had rechecks to make |

So the lock was two-thirds full at 900 a second. The benchmark had hidden that in two ways. It sends batches, where the scenario's wallets send each payment by itself, on a goroutine with a small stack and a cold core.
And it sends a busy account's payments together, where they really race each other. The commit, serving state and queries, which we had suspected, were small. A collection slows one block in ten by about half.

## What each change gained

`bench-payments`, two standard validators on three cores each. Rates were too noisy to rank the changes, so the first columns are CPU time in the profile, as multiples of what libsecp256k1 took in the same profile: one signature for each payment, about 55 µs.
The chunked store had 2 million accounts and 0.5 GB. Stock IAVL had 200,000 and 0.1 GB, and had not begun to prune. Its profiles are short, and its column for checks is good to a fifth at best.

| Each row adds to the last | Chunked: checks | Block | A second | IAVL: checks | Block | A second |
|---|---|---|---|---|---|---|
| Before | 3.8 | 4.3 | 1,452 | 3.2 | 5.3 | 1,024 |
| Accounts are unpacked without reflection (3cdcf8c2) | 2.6 | 3.2 | 1,858 | 2.5 | 4.7 | 1,069 |
| One hold for a transaction, none for an early one, and cold chunks read first (2c74dc12) | 2.5 | 2.9 | 1,845 | 2.1 | 3.6 | 1,349 |
| A stack that stays grown (229dc08b) | 1.9 | 2.7 | 1,860 | 2.2 | 4.5 | 1,130 |
| A listed peer's are checked in runs (26e84998) | 1.9 | 2.4 | 1,440 | 2.6 | 4.8 | 1,210 |
| What was decoded is kept (0cc76d08) | | | | 2.7 | 5.8 | 1,266 |
| The rest, and others' work (10afa693) | | | | 2.3 | 5.1 | 1,244 |

- **Unpacking** an account took 4.4 µs, and takes 0.95 (`BenchmarkUnpackingAnAccount`). A payment does it some ten times in its check, and again in its block. Most of it was `reflect` asking whether a type implements an interface.
  The earlier entry called the codec not ours to replace. It is not replaced: only bytes that encode back to themselves take the short way, and every caller gets a new object that is equal to the registry's. The test of every one-byte change found one difference, for an empty value, which is mended.
- **Runs** showed no gain beyond the noise. They nearly halve the holds, and keep a peer's share against the line below.
- **Keeping what was decoded** took the SDK's `PrepareProposal` from 0.16 s of the IAVL profile to 0.01. It costs up to about 30 MB, by estimate.
- **Verifying a block's unknown signatures beside it** (193cdd75) is for joiners, on the chunked store only. It was not measured by itself.

## That was not enough: busy accounts starved

With the serial CPU about halved, the real scenario on 16 cores still had **a wait of 10.5 s, and 1,798 refusals** (193cdd75). While the joiners fetched the state, everything cost half as much again, and the lock was full for 25 s.
But the median stayed under 1.6 s, so the backlog was not shared. We first guessed that the busiest account hopped between nodes. It does not: a wallet keeps to one.

Each of its payments was woken by its predecessor's admission, and then queued for the lock behind seven wallets and a peer's run. By estimate that is 3 to 10 ms, for an account that sends one every 5 ms. Two of the changes above had made that worse.
Also, only a few clients were read at a time, so nothing was ready when a block ended, and the lock stood idle between them.

| The first 40 s at 1,500 a second, on 7 cores | The block, µs | Slowest, s | Refused |
|---|---|---|---|
| 193cdd75 | 230, 308 | 5.9, 18.4 | 0, 1,568 |
| An early payment is checked in its predecessor's turn (85f195f0) | 284, 279 | 13.7, 11.4 | 8,995, 365 |
| And clients are read during the block, and checked from one line (10afa693) | 226, 279 | 2.7, 4.1 | 0, 0 |

The second column shows how slow the machine was, so compare rows where it is alike. **The first of the two showed no gain alone.** The second was not run without it.

The whole scenario on 7 cores, at 900 a second and 1 GB, gave 29.9 s and 13,217 refusals before, 6.5 s at 0cc76d08, and **2.45 s** at 10afa693. The real one was not run again here.

## On four cores

One validator with no peer, on the chunked store, with 2 million accounts and 1 GB. The aim is 2,500 a second, at 1,000 µs. In the order that they ran:

| | A second | µs |
|---|---|---|
| 10afa693 | 2,707 | 752 |
| Before | 1,535 | 1,103 |
| 10afa693, at a load average of 260 | 1,765 | 944 |

**So the rate was met in one run of two, and without gossip.** Two validators on three cores each made 1,699 at 1,070 µs, at a load average of 280.

**Stock IAVL still misses both aims.** Its writes, hashes and commit take about 200 µs a payment under the lock, inside IAVL.
For the first 20 s or so after a start, the chunked store's scrub takes a third of a core, which is a sixth of a short benchmark's CPU if the validator has a peer. It was left on.

## Not built

- **To check a peer's transaction only before proposing it.** Whoever gives a receipt must have checked, so with two validators nothing is spared. With more, the proposer's checks and then everyone's execution are still in series, since `recheck` asks for a check on the latest state.
  It would save CPU on full nodes and in large sets, and would not raise the rate.
- **Typed admission for a handler that is found to be all the SDK's.** Few real chains have one, so it would mostly speed up our own.
- **A second instance of the application, for checks.** Applications keep state in the process, and lock files.
- **Executing while the votes travel.** That is the SDK's optimistic execution, for which only an application's authors can vouch. Checks already use that time.

## The whole scenario

At e23b7cda, on 16 cores of a quiet machine, in turn with f060093, `default-rate.toml` passed three times without the audit's replay. The slowest payment waited 1.61, 1.60 and 1.60 s, nothing was refused, and a payment cost a validator 833, 862 and 843 µs.
At d704c010 the slowest had waited 60.3, 18.2 and 6.7 s.
