# The slowest payments

**The problem.** In two scenarios, payments seemed to miss blocks for no reason. The slowest of `peak-small.toml` took 1.7 to 2.0 s, with a block every 0.23 s.
That of [`crowd.toml`](a-crowd-of-validators.md) took 12.9 s.

**The result.** In smaller runs of both, gossip was not the cause. The first waits for a linked stock chain, and the second for cores. Nothing was changed, and both aims are still missed.

**The method.** A throwaway build logged when each node took in each transaction, proposed, committed, and began and ended each RPC call. That was joined with the run's record.
All runs had 7 cores of a busy machine, and were stopped before their audits. Neither scenario was traced at its full size.

## `peak-small.toml`

One run, with 700 payments a second, 50 MB, and 2 linked chains. The slowest wait, in seconds, by the chain on which the payment was made:

| | The chain that changes hands | The busier linked chain | The other |
|---|---|---|---|
| Before the plan | 0.98 | **1.28** | 1.12 |
| While syncing | 1.41 | **1.96** | 1.22 |
| The 7 s around the pause and the handoff | 1.16 | **1.52** | 1.16 |
| After that | 0.87 | **1.42** | 1.14 |

**All 18 waits of over 1.5 s were on the busier linked chain.** The report counts a payment on whichever chain it is made. A linked chain is one stock node, with one thread and a block a second.
A payment that just misses a proposal waits a second for the next. Then it waits until that block has been executed and read, on the thread that also serves the relayers.
So no work on our node can bring this figure under about 1.1 s. The report was left as it is: those waits are real, and to leave them out would gain nobody anything.

- **Sent again for want of an answer:** all 220 were waiting at an old node in the second in which the old set left. The slowest took 0.78 s.
- **Sent again after a yes:** 286, and the slowest took 1.15 s. In the four that were read, a node had answered before the wallets' one reader had seen the block.

## `crowd.toml`

24 and 54 validators on 7 cores show the same waits as the full run. These are the payments from the plan to L+3, in seconds. "Commit" is that of the median validator.

| | 24 + 54, two runs | With the two changes below, two runs | 12 + 20, one run |
|---|---|---|---|
| Mean time between blocks | 1.6, 1.7 | 2.0, 2.0 | 0.5 |
| In the first proposal after they fell due | 77%, 75% | 69%, 80% | 93% |
| Payments that missed two proposals (none missed more) | 0, 1 | 7, 1 | 0 |
| Until the commit: median | 2.5, 3.0 | 3.5, 3.3 | 0.5 |
| and longest | 5.9, 7.7 | 7.5, 7.6 | 1.1 |
| From then until the wallet knows: median | 1.5, 1.6 | 1.5, 0.8 | 0.1 |
| and longest | 5.9, 4.9 | 4.4, 4.7 | 0.3 |
| Longest wait of a block's read for its RPC turn | 1.7, 2.2 | 0.5, 0.5 | 0.1 |
| Changes of the gateway's primary | 9, 18 | 23, 15 | 0 |
| **The slowest payment** | **9.4, 10.6** | **11.0, 9.2** | **1.3** |

The last column has the same kind of mesh and the same faults, with over twice the cores for each node, and fewer votes.

**Payments do not miss four to six blocks.** They are in the first or the second, and the wallets learn of that blocks later. In the first run, the 434 that took over 6 s had these medians:
0.5 s to reach their proposer, 2.4 s in all to be proposed, 1.4 s more to be committed, and **2.6 s more to be read**.

The wallets read blocks at the gateway's primary. That validator also answers the relayers, the couriers, the joiners, and every node's question to its `rpc_servers`, each 2 s.
On a full machine it cannot get the time for all that, and three things follow:

1. It commits up to 2 s after the others.
2. With two threads it has one turn for reads, and all those callers share one address, and so one queue. A call takes 0.2 ms, but now and then one stands still for 200 to 470 ms while it has the turn. We take that to be the scheduler.
3. The gateway finds it slow, and moves everyone to another node, which then fares the same. The reader starts its three calls again there. Wallets send again what waited at a node that is taken out of service:
   1,964 of the full run's 1,968 unanswered attempts say so.

## What failed

- **Four turns for reads, and a current node asking its servers every 10 s,** tried together. The wait for a turn fell to a quarter, and the slowest payment did not move.
  Neither was kept: the first takes cores from consensus under a flood, and the signing guard and the clock use those answers.
- **The guess that lagging nodes hold up gossip.** In the first run, every payment was at its proposer within 2.7 s.
- **`peak-small.toml` at its full rate, with all its links, on these 7 cores** was overloaded before the plan. The slowest took 51 s, and some 15,000 were refused for lack of room before all were saved. It shows nothing of the quiet run's tail.

## What is left

Even with no delay in reading, the slowest took 5.9 to 7.7 s to be committed. So 6 s needs less work for each block on every node, or more cores.
The query `changeover.v1.Query/Status` took 45 ms at the median on the primaries, where most others took under 1 ms. It has not been profiled.
