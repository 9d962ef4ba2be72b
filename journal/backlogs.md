# Clearing a backlog, and what rivals waste

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

## The problem

A relayer that woke to over 20,000 packets cleared about 115 a second, and failed check 3.2. `lab/scenarios/backlog.toml` repeats that: about 27,500 transfers wait on one link, half in each direction, and about half have
expired. Some 60% are refunded in the end. A packet takes two messages if it is received, and one if it is refunded.

All figures are from one 32-core machine that was busy with other networks, at the load average given.

## Where the time went

The relayer's log and profiles showed three limits, and none was the chains' room: their validators used a ninth of a core.

1. **Searching.** For the first half minute a batch went every 7 to 9 s, and two-thirds of the relayer's CPU was in its searches by range. A stock index reads the channel's whole history for a range, and so did our archive. But
   for a search that names one height, CometBFT reads only that height's keys. So the relayer now finds the heights of the first and last packets that it lacks, and asks for each height between. The archive has learnt the same short cut.
2. **One transaction at a time.** After the search, 250 messages went each way about every two seconds. A pass now sends up to 16 transactions, each as soon as it is proven. It sends fewer when the destination is slow, or a rival is ahead.
   Each has its own copy of the header, since not every chain's simulations see the mempool. An ordered channel still has one transaction at a time.
3. **Simulating.** `/app/simulate` writes every event as JSON while it holds the application's lock. In the benchmark that took 2.6 s, and the simulations themselves 2.5 s. The relayer now asks the Simulate service, and falls back to
   that path, which is also the only one to give a refusal's code. The benchmark's noise was larger than any gain: 467 packets a second before, and 535 and 422 after.

| `backlog.toml` | Load | Messages a second, best 30 s | Outcome |
|---|---|---|---|
| Before | 25 | not kept | Failed: 4,426 packets not cleared |
| Before | 50 to 65 | 300 | Failed: 8,708 neither received nor refunded |
| Heights, and many transactions | 50 to 65 | 540 | All 27,807 settled, 92 s after waking |
| The same, and the service | 120 to 150 | 480 | **Failed:** 5,310 not cleared |
| The search in the background | 75 to 130 | 670 | All 27,906 settled, after 78 s |
| And a window that expiries do not shrink | 65 to 80 | 700 | All 27,592 settled, after 79 s |
| The same, with standard nodes | 75 to 100 | 460 | All 29,256 settled, after 105 s |

With fast nodes that is 350 packets a second from waking to the last, the first half minute of searching included, and about 530 in the best half minute. With standard nodes it is 280 and 350, and we have not looked into why.

The failed run had a gap of 24 s with nothing sent. A pass waited for each of its searches, and the direction that came second to one then fell back to 200 single searches. Now the search goes on in the background, and a pass waits a second for it.

`BenchmarkClearingABacklog` settles 6,000 packets in one direction, acknowledgements included, on stock chains. Run alternately at a load of 165 to 205, the old code did 250 and 191 packets a second, and the new 449 and 540.

## What pipelining brought out

A stock chain panicked, and recovered, in one simulation, as it made an account for a recipient. We think that it ran between a block's execution and its commit. The refusal for a panic names no message, so a packet that always
panics would have blocked its channel for good, and so would a batch too large for the destination's blocks. Such a batch is now halved until it goes, or is one message.

## On eight cores

At 3e66156 the scenario failed on a virtual machine with 8 slower cores. The direction towards the stock chain carried about 105 messages a second, and the other about 165. The logs showed two flaws.

1. **One failed batch cancelled its pass.** Ten seconds after a batch delivered nothing, the pass gave up, in case that batch had left a gap in the account's sequence. A fast machine has finished its pass by then.
   Here a pass took 16 s, and four in a row were cut short while they were delivering, each with a pause of 4 to 8 s after it. The first followed a batch of receives that was simulated and never saved. We think that the others
   followed batches which the cancelled transactions had made redundant. A pass now gives up only after ten seconds with no delivery.
2. **Waiting for the account counted as the destination's slowness.** All of a pass's batches queued for the account's lock with their clocks running. That shrinks the window, and widens the margin within which a packet is
   thought too near its deadline to try. It probably explains the 203 packets that were not received with a minute to spare (check 3.8). Batches now take turns: each starts, and starts its clock, when the one before is about to be signed.

Our first mend was to give up only after a batch that had been signed. The stock chain's log suggested that the first batch had been signed and then refused, so we dropped that mend, and stopped its run before the relayer woke.

| `backlog.toml` | Load | Outcome |
|---|---|---|
| Before, on the virtual machine | not kept | **Failed:** 3,917 of 27,192 not cleared, and check 3.8 |
| Before, pinned to 8 of the 32 cores | 50 to 90 | **Failed:** 10,038 of 27,355 not cleared |
| After, pinned to another 8 | 85 to 135 | All 27,395 settled, after 116 s of the drain's 120 |

That is 236 packets a second, well short of 400, and a pass with no slack. It is one run each, on cores that other work shared, so the difference is no measure of the gain: the pinned run that failed had no cancelled pass.
The virtual machine has not been tried again.

The relayer used a fifth of a core in the one profile that we read. What seems to limit it now is the stock chain, which simulates, checks and executes each transaction under one lock, and takes about one a second.
Passes also do not overlap, which leaves 3 to 6 s between them.

## The limit is the stock chain's lock

We then looked at the stock chain's goroutines about six times a second while a backlog cleared, to see who held its application's lock.

| Seconds after waking | Simulating | Executing and committing | Checking, and checking again | Proofs and other queries | Free |
|---|---|---|---|---|---|
| 0 to 15, while the relayer searches | 19% | 21% | 8% | 5% | 47% |
| 15 to 30 | 36% | 28% | 14% | 3% | 17% |
| 30 to 45 | 26% | 30% | 21% | 3% | 18% |
| 45 to 60 | 26% | 19% | 29% | 5% | 21% |

So it is held four-fifths of the time, while that chain takes about 300 messages a second of the 19,000 that it is owed. The other direction waits for the same lock to get its proofs: 4,000 took 12 to 17 s, and
about 1 s from our own node. Blocks had no limit that the relayer reached, so this is not the room in them.

| `backlog.toml`, on 12 of 32 cores | Load | Packets a second, from waking to the last |
|---|---|---|
| As it is, at 380826c | 30 to 75 | 330 |
| As it is, at e1c2917 | About 18 | 366 |
| The next pass begins while the last is still being sent | 30 to 60 | 338 |
| The same | 10 to 15 | 350 |
| And 128 proofs are asked for at once, not 32 | About 50 | 335 |
| Likewise, but only while the window is at its widest | 10 to 35 | 370 |

Each is one run, and all passed. The overlap on 8 cores, at a load of about 100, did 267. **We kept neither change.** At a like load the unchanged code did as well. The overlap took 90 lines, and a courier's rescue could not use it.
More requests at once would do harm to [a node that is short of cores](failed-rehearsals.md#seed-324-too-few-cores-and-queries-go-short-first).

The one large share that a relayer controls is the simulation. Without it 400 would probably be reached, but we did not try: the simulation is how a courier keeps to its budget, and how it finds a stranger's dear packet and a rival's copies
before it pays. Simulating on a second node would move that share to another lock. The scenario's linked chain has only one.

## Rivals

ibc-go keeps a transaction out of the mempool only if all of its packets are redundant. Rivals' batches nearly always differ by a few, so both were saved, and on a wide-area network relayers took up to half of a block.

- A relayer now reads from its simulation which messages changed nothing. It leaves those out, or gives the batch up if they are half of it.
- The example chain refuses a transaction of which more than half is redundant. It looks at receipts and commitments, and verifies no proof first. A fast node needs this, since its simulations do not see other accounts' transactions.
  The price is that Hermes, if refused, leaves the rest of that batch to its rival or to its next clearing.

| `rival-relayers.toml`: three relayers on each link | Messages that took effect | Redundant ones in blocks |
|---|---|---|
| Before | 10,272 | 1,830, of which 1,377 on the chain that changes hands |
| After | 10,438 | 53 |

That is one run each, and the two changes were not measured apart. Neither run had full blocks, so the effect on the rate of payments was not measured.
