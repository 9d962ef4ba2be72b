# 1,500 payments a second, from 7 validators to 180

Every run here had each of the chain's nodes on a 4-core, 16 GB virtual machine of its own, with 2 million accounts, 2 GB of state, Zipf 1.1
traffic, 5% packets to four linked chains and 2% cold reads. The hub, linked chains and clients ran on other machines. Machines differ in speed by up to
two times, and their traffic passes through tunnels that use their cores. **Each row is one run**, with about three minutes of load, and no run
of these scenarios is left out. The scenarios are in [bench/scale](../lab/bench/scale), with the reports of the largest.

| Old + new | Commit | p99, worst window | Slowest, steady | Slowest across the switch | Block | L to L+1 | Cores | Quorum ready |
|---|---|---|---|---|---|---|---|---|
| 7 + 7, with 0.7 GB | 48c3f02 | **Failed:** 1,300 a second saved, and waits of 48 s and growing | | | 2 to 4 s | | | Never |
| 7 + 7 | 3366890 | 3.53 s | 4.03 s | 4.06 s | 1.05 s | 1.37 s | 1.86 | 48 s |
| 20 + 20 | afd4e2f | 1.96 s | 2.49 s | 2.51 s | 1.07 s | 1.06 s | 1.09 | 22 s |
| The same, with accepted payments logged to disk | 315f91e | 1.92 s | 2.69 s | 2.73 s | 1.08 s | 1.07 s | 1.21 | 22 s |
| 60 + 60 | 91133f1 | 2.99 s | 3.77 s | 3.03 s | 1.19 s | 1.14 s | 1.48 | 38 s |
| 80 + 180 | eff005a | 2.38 s | 2.74 s | 2.62 s | 1.19 s | 1.16 s | 1.22 | 33 s |
| The same, at three sites 100 ms apart | eff005a | 5.21 s | 6.26 s | 5.79 s | 1.44 s | 1.41 s | 1.23 | 50 s |
| The same at one site, 32.9% of the new power killed at L | eff005a | 8.14 s | 3.37 s | 9.68 s | 1.22 s | 5.44 s | 1.27 | 32 s |

All but the first passed the audit, with no payment refused or lost. "Steady" is before the plan, and "cores" is the median validator's.
Those killed were the five largest, who are the first five proposers. They stayed dead, and the slowest payment a minute later still waited 6.15 s.
In the run at three sites, the hub, linked chains and clients were all at one of them.

## What went wrong on the way

- **The first run** still had CometBFT's index. Indexing and compacting took a third of the CPU, and a node reached 7 GB. The old nodes were also making
  stock snapshots, which no new node ever got. See [the index](index.md) and [the swarm](swarm.md).
- **The second** reached 8.4 GB, because the rehearsal's `GOMEMLIMIT` overrode the node's own lower limit. Every later run peaked at 5.1 GB.

## How cost grows

From 20 validators to 180, a block takes 0.12 s longer and a validator 0.13 of a core more. The row for 60 is higher than either, but it came before
two savings that were put at 0.2 to 0.3 of a core (a93870e, dbf96c0), so it is not a point on the same curve. We had budgeted up to a core for consensus alone,
and 1.5 to 2 s a block. That guess was too gloomy: payments are nearly all of the cost. A hub node, which carries no load, took 0.08 of a core at 60 and 0.16 at 180.

The log of accepted payments came after the runs at 180. At 20 it left the waits as they were, and the median validator used 0.12 of a core more, though
not on quite the same machines. That is as large as the growth above, so take both as rough.

## Where it saturates

With 20 validators, at afd4e2f, for a little over a minute and without a handoff: 2,500 a second was held, and the slowest waited 3.4 s. Offered 4,000, the chain
saved about 2,950, in a block every two seconds, and the backlog grew. We did not profile that run, and one machine that was not a validator's was at 97%, so the limit may
be a little higher. On one machine, [executing a payment](execution.md) takes 260 to 290 µs on a single thread, which would allow about 3,500. Saturation was not measured at 180.

## The target at a tenth of its size

[`larkspur-tenth.toml`](../lab/bench/scale/larkspur-tenth.toml) has the full 30 GB and load, 8 + 18 validators and the target's faults. One run, at eff005a,
on 32 machines. **It failed check 3.8.**

| Stage | Took |
|---|---|
| Generating the state, on the slowest machine | 160 s |
| Opening links, and launching the consumer | 19 s |
| From the plan to a ready quorum, and to all ready | 201 s, and 373 s. The old set sent 6% of the bytes. |
| From L+1 to the last link's packet | 1.35 s |
| The whole run, without the audit | 14.5 minutes |

All 681,178 payments were saved, and the slowest waited 3.86 s. A node peaked at 5.1 GB of memory and stored 17.2 GB. The failure was the rehearsal's own relayer:
it woke 400 blocks behind on the busiest link, and 450 packets expired after it had been at work for a minute. See [relaying](relaying-from-state.md).

### The second attempt

One run at c148730, on 59 machines, with the hub, links and clients on one-core ones as at full size. That is not the 100 that a tenth would be, and there were 2 couriers.
The old set's machines were destroyed 80 s after it had left. **It failed the check that blocks really were pruned.** Every promise's checks passed, 3.8 included.

| | |
|---|---|
| Generating the state; opening links and launching | 121 s; 18 s |
| From the plan to a ready quorum, and to all ready | 189 s, and 191.5 s. The old set sent 6.3% of the bytes. |
| Payments | 663,464 saved, none refused or lost |
| Slowest before the plan, while syncing, across the switch | 2.05 s, 4.53 s, 2.27 s |
| From L+1 to the last link's packet | 0.62 s |
| A validator | 1.13 cores at the median; at most 5.51 GB of memory and 17.1 GB of disk |
| The whole run | 13.8 minutes |

One of the three nodes that were killed at L−1 never caught up, and its peers held their blocks for it. They had [skipped block sync](state-race.md) as they joined,
and the reactor that we gave them in its place panicked at any request for a block. CometBFT recovers from that by dropping the peer, so no process died. The other two
presumably had a neighbour that had not skipped. Our own fault scenarios have blocks too short for the skip, and a reading of the change missed it too. It is mended in ce61171, with a
test that fails without it. [The next run passed](full-size.md#every-attempt). Note that only pruning gave the fault away: no check then asked that a node which is
started again reaches the tip. One does now.

## Two scenarios on separate machines

At afd4e2f, one run each, with an 8-core first machine and 4-core others. Both passed.

- `state-race`, on 14 machines: all were ready after 68.75 s, and the old set sent 13.5% of the bytes. No packet was refunded. The slowest 1% waited
  1.69 s while syncing, against 1.87 s before. **On one 32-thread machine it meets those limits in most runs, not all**; see [the measurements](last-seconds-of-joining.md).
- `rough`, on 13: the slowest payment waited 12.08 s, and none was refused or lost.
