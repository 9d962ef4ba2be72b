# The square of the set

**The problem.** `crowd.toml` runs 260 validators on 32 cores. Its slowest payment took 11.3 s, where 6 is needed and 4 is the aim.
With compilers on 40% of the machine it collapsed: blocks came 15 to 26 s apart, and a payment waited 90 s. That run's profiles, of all nodes together, are the "before" below.

**The floor.** Among 180, a node must verify 180 precommits, and a quorum each of prevotes and outcomes: 37 at best, and 121 in a random order. In batches that is 4 to 7 ms a block.
A node has 130 ms a second here, and used all of it at a block in 1.4 to 1.8 s. So it is 30 to 50 times above the floor, and no line of its profile is a tenth.

## The result

**The 6 s is missed.** These are `crowd.toml`, unchanged, with `--replay never`, in turn on a machine that ran nothing else. Each passed its audit, and nothing was refused or lost.
The later commit also has that morning's other work on the store, the pool and the rounds. That machine returned only each run's summary, so there are no report files.

| | 76aa2890 | d79995c5 |
|---|---|---|
| Steal | 7 / 1 / 0% | 2 / 1 / 0% |
| **The slowest payment,** s | **16.3 / 10.7 / 10.2** | **11.1 / 8.7 / 8.4** |
| The slowest, of the blocks from L+1 on, to the second | 12 / 8 / 10 | 10 / 6 / 5 |
| The median across the switch | 5.1 / 3.3 / 3.1 | 3.1 / 2.7 / 2.5 |
| The median before the plan | 1.07 / 0.87 / 0.89 | **1.17 / 1.15 / 1.14** |
| A typical payment's gossip and propagation, ms | 953 / 679 / 639 | 548 / 398 / 331 |
| Between blocks, before and after the switch | 1.4 and 1.8 / 1.1 and 1.6 / 1.0 and 1.4 | 1.8 and 2.4 / 1.8 and 2.3 / 1.7 and 2.3 |
| A validator's cores | 0.15 | 0.13 |

## What grew with the set

In percent of a node's CPU, among 180.

| | Before | What was done |
|---|---|---|
| Votes: verifying, relaying, the WAL and the tally | 19 | A prevote for a block that has its quorum is [set aside](../node/fast/internal/consensus/relay_surplus.go). It is taken after 1 s with no decision, or if its validator casts another. |
| Pulses. A late block has 57 to 180 validators send one each 0.8 s. | 8 | Those of one bundle are verified as a batch. |
| The signing guard. A late block has every validator make a call each second. | 6 | A tick's calls are verified as a batch. No rule changed. |
| Signed outcomes | 3 | Batches, with the largest validators first, and only up to the quorum |
| Each node asked its RPC servers for a commit every 2 s, and all name the same ones | 3, with the servers' side | Every 20 s, while blocks come in time and the node can tell the time by itself |
| Messages, system calls and the scheduler | 13 | Loops that poll share one beat. A small validator whose turn is not near gossips at leisure, as a waiting one does. |
| `Query/Status`, which reads both sets, and which every watcher polls | The largest cost of the gateway's primary during a plan | It is worked out once for a height. |
| The module: paying 80 old stakers in each block, and `EndBlock` | 4, and their writes to the trees | Nothing |

Pulses and calls are why a shortage of CPU became a collapse: they come by the clock once a block is late, and so make it later.

**What each change gains by itself was not measured.** We tried, with 16, 36 and 56 validators on six cores and three builds. The cores were saturated, the host withheld up to 40%, and one build's two runs gave 151 and 364 ms a block.

### Fewer blocks for a light load

A fast proposer left no pause once some 30 payments waited, whatever the set. Among 180 a block costs as much as several hundred, so 50 a second kept every core busy with nearly empty blocks, and any disturbance met no slack.
That demand now grows with the set beyond 16 (51fc2606). By arithmetic, 1,500 a second still leave no pause. **The price is the median before the plan, above:** a large set under a light load is nearer to its `timeout_commit`.

## The largest, one hop apart

`changeover peers` printed every address, so 180 operators who followed the guide would have dialled a full mesh. The lab used three random rings, which no operator had.
Both now use [one function](../internal/topology/topology.go), by `changeover peers --for NAME`. So part of the result above is a change of the lab's network, to one that operators can have.

We counted hops in a model, for 180 validators with crowd's powers. A block is a proposal and two quorums, and a payment goes from one validator to another, each drawn by power. The model's rings differ a little from those built.

| | Most peers | Mean | A block | With a tenth of the power dead | A payment |
|---|---|---|---|---|---|
| Three rings | 6 | 5.9 | 10.0 | 11.2 | 2.9 |
| Four rings | 8 | 7.8 | 9.0 | | 2.6 |
| A mesh of 12, with every other a peer of one, and two rings | 25 | 6.3 | 8.0 | | 1.9 |
| **A mesh of 9; 36 with two peers in it; the rest with one among those; two rings** | 16 | 6.5 | **7.8** | **8.6** | **2.2** |
| The same with two such peers for the rest, and only the ring by power | 16 | 6.1 | 7.5 | 8.2 | 2.2 |

The last is a bare ring if the largest 45 are lost. A mesh of the whole quorum would take three hops, but its proposer would upload 40 copies of each block from two cores.
The nine largest now have three times the peers, and a client of a small validator gains less than the table says. **Neither was measured under a heavy load.**
With 56 validators 100 ms apart, all were in each of 24 commits that we read, so the small ones' leisure cost them no uptime. Those runs' cores were too crowded to compare waits: the slowest took 4.4 and 21.5 s before, and 14.5 and 10.5 after.
A provider's validators publish no listings, so their team must make a roster for this. A set that changes must run the command again.

## Wrong guesses

- **That the slowest payments waited for consensus.** Half of their wait is the last stage, `answer`. A wallet had code 0 after 3 to 6 s, and the lab's reader saw the block 2 to 8 s later.
  That reads at the gateway's primary, which has a validator's share of the CPU, one turn for reads, and every relayer's and joiner's questions. We left the instrument alone.
- **That the first changes would do.** With those alone, and the old set kept running, the slowest took 14.9, 9.9 and 7.5 s ([the overlap's runs](overlap.md#the-cost-and-the-default)). What was saved went on more blocks, as [before](heartbeats-and-bystanders.md).

## What is left

- In each later run, the slowest payment came while 180 joiners started and replayed blocks at once. In a smaller run, a third of their first 15 s went on starting the process and building the application twice, mostly on protobuf's descriptors, and a seventh on the collector.
- A hash chain would let a steady pulse be checked with one SHA-256. Nodes of 0.3.0 drop a peer that passes on a false signature, so it needs a protocol of its own.
- A holder could assert its lease only when somebody asks. That would remove the calls of a late block, but changes when a standby hears of it, so it needs the guard's model and a review.
- Late precommits matter only to the next proposers. But a stock proposer gets them only from nodes whose consensus has counted them.
- CometBFT spells out its tally for a debug line at every vote, in time that grows with the square of the set: 2%.
