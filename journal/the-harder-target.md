# The harder target, on many machines

## The questions

One machine of 32 cores holds eight validators at 4,000 payments a second with 2 GB of state, or 260 with almost no load. It cannot answer these:

1. **Does the slowest wait stay under 5 s with 30 GB and 20 million accounts?** Fourteen such nodes need 240 GB of disk and about 60 cores. The smallest network that has the scenario's faults is `consortium.toml` at 6 + 8, on 16 machines of 8 cores. Its full size, 20 + 24, needs 47.
2. **Are 2 cores enough?** `small-machines.toml` needs the same disk, on 14 machines of 2 cores and two larger ones.
3. **What do 180 validators cost when they are 100 ms apart?** On one machine `crowd.toml` is short of CPU before any delay is added. It needs about twice the cores, with the proxies.

`larkspur.toml` on 1,000 machines, with validators on 2 cores, would take 1,267 cores. [Starting them](full-size.md#two-cores-are-too-few) costs about 500 core-hours, and a run of 22 minutes 465: nearly all of the 1,000 that we have for everything.
So the fourth question gets the smallest network that answers it. **Does `larkspur.toml` hold when each of its 260 validators has a machine of 2 cores, 100 ms from the others?** With all else on 30 machines of 8 cores, that is 760 cores, and about 350 core-hours.

## The machines

They were virtual, with 4 GB of memory a core and 24 GB of free disk, at one site. The lab's proxies added the delays. Traffic passed through tunnels that use the machines' own cores, and their processors differ.
**Their hosts withheld up to 40% of the CPU** from some of them, for minutes on end (`steal` in `/proc/stat`). So two runs on different machines are no comparison of two versions.
Each run below is named by its report in [`lab/bench/scale/reports`](../lab/bench/scale/reports). The audit does not replay 30 GB, so check 1.9 is unchecked in those.

## A few large machines

**The 5 s was missed, and there were not three passes running.** The nearest that any run came to 3 s was 5.4 s, across the switch. Nothing was refused, lost or refunded, of 2.5 to 3.3 million payments in each.

| Report | Commit | Validators, machines | Slowest before the plan | Syncing | Across the switch | After it | Quorum ready | Verdict |
|---|---|---|---|---|---|---|---|---|
| `consortium-16` | 6aee823a | 6 + 8, on 16 | 1.64 | **9.82** | 7.75 | 5.69 | 388 s | Failed: the wallets were late |
| `consortium-1` | ba306147 | 20 + 24, on 47 | 2.79 | 4.73 | **6.99** | 6.61 | 244 s | Failed, likewise |
| `consortium-2` | 6fd644ef | 20 + 24, on 49 | 4.30 | **8.11** | 5.42 | 4.54 | 251 s | Passed |

In the last, the 8.1 s came when a peak met the joiners' catching up, and six of the old machines were losing 11 to 30% of their CPU. Transfers from a stock linked chain, whose machine was also starved, waited 8.0 s.
The worst of `consortium-16` came at the same stage, so the joiners may be a cause too, and we could not tell the two apart. The 5.4 s was at a peak with a quarter of the power cut off.
Wallets that keep to one node and never resend got errors for 7,062 of 139,460 payments.

[`lab/bench/waits`](../lab/bench/waits/main.go) prints each payment's attempts. It showed where the first two runs' waits went:

| Cause | How we knew | What was done |
|---|---|---|
| One load client had 15,000 connections in all. A payment holds one until its block, so at answers of 2 s the lab itself could offer only 7,500 a second. | Blocks were not full while 24,000 payments waited. The slowest, of 9.8 s, was first sent after 7.5. | A peak of 8,000 gets two clients. |
| **That first mend halved each client's share of a node,** to 2,250, and the busiest account alone needs about that. | The slowest in `consortium-1` was that account's, and was first sent after 3.2 s. | Each client has a machine, and so an address and a whole share. |
| Both clients shared a machine with every gateway, and it was 80% busy. | 49,847 payments were over 0.25 s late by the wallets' own doing, which fails a run. | The same. |
| With a quarter of the power silent, a block takes about a second, and 3 MB holds 8,900 payments. | Five of the seven blocks from 874 to 880 were full. | A fast node proposes up to 5 MB. |
| A quorum needed validators whose hosts withheld CPU. | `consortium-16`'s worst seconds are those in which two of its five lost 30 to 37%. | Nothing. |

Only the fourth is a change of the product. The first three change the instrument, and are no gain. They were made together, so what each gives by itself is not measured.
The limit behind them is real, though: a fast node holds a connection for each waiting payment, and one address may have only so many.

**A payment cost a validator 540 to 614 µs here, and 200 in the benchmark.** In 100 s of an old validator's profile at 6aee823a, the collector took 16%, changing the trees 10%, the store's first scrub 9%,
reading cold chunks 9%, the RPC 8% and signatures 7.5%. Nothing else took 6%. The scrub [now stands aside](joining-on-two-cores.md).

A linked chain logged recovered panics, up to eleven in a run. The one that we read was in a relayer's simulation: ibc-go v10 panics again, in a deferred event, after `SetAccount` has panicked. Another said that an account's number was already taken, which suggests that a stock node's simulation races with its commit.

## Small machines

**The 10 s was missed.** Both audited runs passed, with nothing refused, lost or refunded. At 2591db3 such machines carried half of the steady rate.

| Report | Commit | Slowest before the plan | Syncing | Across the switch | After it | Quorum ready (360 s wanted) |
|---|---|---|---|---|---|---|
| `small-machines-1`, with three nodes profiled | a5597305 | 10.09 | 14.09 | 15.47 | **18.58** | 343 s |
| `small-machines-2` | 6fd644ef | 9.97 | **29.13** | 18.77 | 19.74 | **388 s** |

In the second, the largest old validator's host withheld up to 37% of its CPU during the sync. That run also had the limit of 5 MB, which may itself be worse on two cores. We did not separate those.

**The bottleneck is the largest validator's two cores.** It has a third of the power, so every block needs it, and the lab sends it all the relayers. After the switch in the first run its machine was 90 to 97% busy, and the others about 60 to 80%.
The node gets about 1.4 of the 2 cores, since the tunnel, the proxies and the host take the rest. So the chain commits 2,100 to 2,700 a second, and a peak of 3,000 leaves a backlog.

| That node's CPU, over 100 s after the switch | |
|---|---|
| The RPC, with its own clients' payments | 24%, of which relayers' queries and searches are 10 |
| Checking peers' transactions | 18% |
| Signatures, within those two | 10% |
| Executing blocks, and reading ahead for that | 15% |
| The collector | 9% |
| Changing the trees | 6% |

In a trace of 8 s at a peak, the goroutine that executes blocks ran for 1.9 s, and waited 2.5 s for a thread. It spent 0.5 s reading cold records, which nothing reads ahead. Go's scheduler has no priorities.

**The other design was smaller blocks.** A payment waits for about three blocks, and those took 2 to 4 s each, so we expected blocks of 1 MB to halve the wait. At ba306147, with `--set chain.block_bytes=1MB`, on other machines, the slowest waited 27 s.
That is the wallets' own count, since we gave the machines up before the audit had ended. Our guess is that each block's fixed costs then matter, and that a full block puts the busiest account last.

Next we would hold back relayers' queries on a validator whose block is late, and read cold records ahead.

## 180 validators, 100 ms apart

This is `crowd.toml` on 16 machines of 8 cores, with a `slow` of 50 ms on every old and new node. Both runs passed, with nothing refused, lost or refunded.

| Report | Commit | A second | Slowest before the plan | Slowest | Median at the switch | L to L+1 | A validator |
|---|---|---|---|---|---|---|---|
| `crowd-wide` | 6aee823a | 50 | 3.19 s | **3.57 s** | 2.07 s | 0.95 s | 0.27 cores, 753 MB |
| `crowd-wide-400` | a5597305 | 400 | 2.86 s | **4.25 s** | 2.31 s | 1.17 s | 0.33 cores, 1.2 GB |

At 400 a second, nine of the machines were over 90% busy, so that is about what fits. Since the same scenario takes [11 s on 32 cores](heartbeats-and-bystanders.md) with no delay, that figure is the machine's.

## Larkspur on two cores

`larkspur.toml` ran once, unchanged, at 6fd644ef, on **290 machines and not 1,000.** Each of the 260 validators had 2 cores, and the network added 50 ms to all that it sent.
All 1,107,221 payments were saved, and **the slowest waited 6.8 s,** where 10 is needed and 5 is the aim. The scenario has no peaks.
Two-thirds of the new power was ready about 320 s after the plan. One validator's machine twice went silent by itself, and the last two validators were ready only after 16 minutes.
Generating the state took nine minutes, and the whole cost over 500 core-hours, where we had reckoned on 350.

**The run failed its audit** (`larkspur-two-cores`): the wallets themselves held up 1,049 payments by over 0.25 s, and 1,000 are allowed. No promise broke, and checks 1.9 and 6.1 were unchecked.
The slowest waited 6.12 s before the plan, 6.54 while syncing, 6.76 across the switch and 5.32 after it. A validator took 0.97 cores, and at most 4.9 GB.
**18,820 of 61,195 packets were refunded, and 8 ordered channels closed.** Four links' only relayers slept for about twelve minutes, as the scenario asks, and its couriers rescue nothing.
