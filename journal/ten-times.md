# Ten times the state, the rate and the links, on paper

**Nothing on this page was run.** Each line multiplies a figure that was measured at the target's size or less, and takes the cost to grow in
proportion. Such guesses [have been wrong before](scale.md#how-cost-grows). One thing is multiplied at a time, on the same 4-core machines.

| Ten times the | Gives way first | At about | Does the wait across the switch suffer? |
|---|---|---|---|
| Rate | Executing a block, on one thread | 2 times | Yes: the chain is overloaded with or without a switch |
| State | The disk; given more, the ten minutes for a quorum to be ready | 1.3 times; 3 times | No: the gate stays shut for longer |
| Links | The relayers' share of a block, while every link is probed | 4 to 5 times | A little; links recover later |

## 15,000 payments a second

| Limit | Measured | Arithmetic | Reached at |
|---|---|---|---|
| **One thread executes** | [260 to 290 µs](execution.md) a payment; [2,950 a second](scale.md#where-it-saturates) saved when 4,000 were offered | 15,000 × 275 µs = 4.1 s of work a second | **2 times** |
| Four cores | [About 1 ms](pool.md) a payment in all | 15 cores | 2.7 times |
| A new node closes on the tip by executing | [2.8 times](multistore.md) real time | 2.8 / 10 = 0.28: it falls behind | 2.8 times |
| Blocks of 2 MB | [0.5 MB](before-full-size.md) for 1,500 | 5 MB | 4 times; it is a setting |
| One relayer on the busiest of 40 links | [120 messages a second](before-full-size.md) each way | 750 packets × 27% = 200 a second, each a delivery one way and an acknowledgement the other | 6 times |
| A new node closes on the tip by changesets | [12.8 times](multistore.md) real time | 1.28: each minute of fetching takes 3.6 to make up | 12.8 times |

More cores would not move the first line. It needs payments executed side by side, and the traffic resists that: under Zipf 1.1 the busiest of
2 million accounts sends 12% of all payments and receives 12%, so about 23% of a block touches one balance. Even with perfect
scheduling that part is serial, and allows about 4.4 times today's ceiling, or 13,000 a second. Every payment also pays its fee into one account, which
would have to be added up after the block. Without these, ten times the rate is out of reach.

## 300 GB

| Limit | Measured at 30 GB | Arithmetic | Reached at |
|---|---|---|---|
| **A 24 GB disk** | [15.9 GB stored, and 17.8 at the peak](multistore.md) | 159 + 2 = 161 GB | **1.3 times** |
| All ready in 15 minutes | [373 s](scale.md), on a machine half as fast as the rest | 62 minutes | 2.4 times |
| A quorum ready in 10 minutes | [201 s](scale.md), or 80 MB/s for each node | 34 minutes | 3 times |
| Blocks are held for a joiner for an hour | A setting, and [0.05 GB a minute](multistore.md) | The slowest needs 62 minutes, and 3 GB of its peers' disks | 10 times |
| The depth of the tree | 68 million leaves, 26 levels | 29 levels: an eighth more hashing for each write | Not reached |

Joining is bound by CPU and not by the network: a node [unpacks and hashes every leaf](multistore.md), and the joining machines were 85 to 90% busy at their peaks. That
work is parallel, so 16 cores and 320 MB/s would bring a quorum back to about 9 minutes. The old set's upload stays at [one or two copies](swarm.md), whatever the size.

The switch itself moves no state, so its wait should not change. The least certain line is one that is not in the table: memory. A node peaked at 5.1 GB with both
2 GB and 30 GB of state, but the kernel's cache then held a good part of the file. At 300 GB nearly every cold read goes to the disk: 30 a second, on the thread that executes.

## 400 links

The load's packets stay at 75 a second, so steady traffic grows only by client updates. The probes grow: one each way on each link every second, from arming
until a minute after L. The measured figures are from [one run with 40 links](before-full-size.md) of one validator each, on a busy machine.

| Limit | Measured at 40 | Arithmetic | Reached at |
|---|---|---|---|
| **Room for relayers in a block** | Probes took their bytes from 0.1 MB to 0.4 | 0.1 + 3 = 3.1 MB, where payments leave 1.5 of 2 | **4.7 times**, and sooner with larger linked sets |
| One thread executes | Probes took it from 0.33 s a second to 0.42 | 0.33 + 0.9 = 1.2 s a second | 7 times, and 3 on a machine half as fast |
| Relayers' queries | About 0.03 of a node's core for each relayer | 600 relayers, 18 cores | Not reached if spread over 180 nodes; at once behind a single endpoint |
| A courier delivers L | [41 links in 0.9 s](courier.md), 44 KB each | 400 in 9 s, 18 MB | 16 times, against the 15 s allowed |

Payments keep half of every block whatever relayers send, so the first limit delays packets and not payments. The second delays both.
Without probes, which are the rehearsal's and no user's, neither is reached: at most 75 updates a second come with packets, and the rest are refreshes.

## All three

The rate decides. At twice the rate the thread is full, and nothing is left for more links, or for a new node to catch up with.
