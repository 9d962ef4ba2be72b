# Heartbeats and bystanders

**The problem.** [`crowd.toml`](a-crowd-of-validators.md) gives each of 244 running nodes 130 ms of CPU a second, and its slowest payment took 12.9 s, where 6 is the aim.
A profile of all nodes together, with the kernel, by `perf`, showed that heartbeats took a ninth of that in the keeper alone.

**The floor.** 180 new validators send 36 heartbeats a second. To verify each once takes a node under 2 ms a second. The keeper took 13.

## The result

**Both aims are still missed.** Each column is one run, under `perf`. Compilers and other work took up to 15 cores during the first one's syncing.

| `crowd.toml`, unchanged | [Before](../lab/bench/scale/reports/crowd-1.json) (fafbab5f) | [After](../lab/bench/scale/reports/crowd-2.json) (as 609a374e) | Aim |
|---|---|---|---|
| Outcome | Passed, with every check made | The same | |
| The slowest payment | 9.8 s | **11.3 s** | 6 s |
| The slowest of those offered up to 7 s before L | 9.8 s | 7.5 s | |
| Mean time between blocks, from the arming to L | 2.4 s | 1.3 s | |
| The longest block | 3.8 s | 5.0 s | |
| One of 180, in the 20 s after the load, under the last survey | 0.11 cores; 405 MB resident by then | **0.12 cores; 385 MB** | 0.1 and 250 |

In the second run, L+1 took 3.4 s, and L+2 5.0 s with a lost round. **For those very 10 s an `fsync` of our own took 40 to 220 ms,** where it mostly took under 5, and a block needs about ten.
All nodes share one disk. We did not find why it slowed. In both runs the slowest blocks came 30 to 40 s after the joiners had written their state, but the first had no such probe.
The 7.5 s came while the joiners caught up, with every core busy.

## What each change gained

In ms of a new node's CPU a second, from the profiles' own lines, before L. None was run by itself. Both runs filled the machine, so what was saved went on more blocks.

| What it did | Now | Before | After |
|---|---|---|---|
| A heartbeat decoded the plan's whole list, in the pool, after each block, and in its own | It reads four fields: 5.5 µs and 1.5 kB, from 120 µs and 127 kB (`BenchmarkLatest`) | 8.4 | 0.5 |
| Its signature was verified each of those times | Once | 2.8 | 1.6 |
| Every heartbeat ended the leisure of all a bystander's links, and the arming ended it for good | Only links to others hurry. With 48 validators or more, leisure lasts until the swap. | 3.9 to send | 2.2 |
| Each of the pool's messages had the tip judged afresh | A yes lasts 100 ms | 2.4 | 1.1 |
| Bystanders verified and passed on the old set's steady pulses | Not if that has over 32 members | 4.3 | 2.2 |
| They passed on votes and outcomes as promptly as validators | They gather for 1 ms a validator, up to 60; outcomes for twice that | 4.7 to check votes | 4.6, for more blocks |

The naps of CometBFT's gossip now end together, which was not measured.
The cost: if a large set's validators reach each other only through bystanders, their votes are slower, and a dead proposer is known only by its missing votes.

## The other design: scheduling

This changes the instrument, and not the product. The same binaries ran with `SCHED_BATCH` and 1 ms of timer slack, so that a node which wakes interrupts no other.
The slowest payment, in single runs on a busy machine:

| | Before | Before, scheduled so | After | After, scheduled so |
|---|---|---|---|---|
| 24 + 54 on 7 cores | 7.4 s | 4.4 s | 8.1 s, without the change to pulses | |
| 50 + 50 on 10 cores | 14.2 s, with a core lost to other work | | 7.7 s | 4.3 s; 3.5 s with only the nodes scheduled so |

It gained more than all the product's changes did. It was not run at full size, so the laboratory does not do it. To try it:
`(echo 1000000 > /proc/self/timerslack_ns; chrt -b 0 bin/changeover rehearse lab/scenarios/crowd.toml)`.

## Wrong guesses

- **A scaled-down run shows the same costs.** Among 54 the squares are small, and the changes gained nothing there.
- **`Query/Status` overworks the gateway's primary.** It took 12 of that node's 81 ms a second of RPC. CometBFT's own routes took 33, mostly to encode answers.
- **The calls for leases are large.** The guard and its bulletins took 3 ms a second, and 8 during the two slow blocks.

## What is left

Of a new node's 118 ms a second before L, execution takes 19, receiving 13, sending 6, Go's scheduler and its monitor 9, and the collector 6.
Within those and the rest, **first touches of memory take 15,** as the joiners' heaps grow. 180 validators that never had load were not measured.
