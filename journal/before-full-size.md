# Before the full size: what could be tried on one machine

**Problem.** The target costs 30 core-hours a minute and can be run once. Several of its dimensions had never been run at all. So each was tried
alone, on a 32-thread machine that had other work (load average 25 to 60). **Each row is one run**, and none is left out.

| What | With | Result |
|---|---|---|
| 40 links, 8 ordered, the target's 60 relayers and 4 couriers, 1,500 a second | 2 + 2 validators, one for each link, 200 MB | Passed. 41 links opened in 15 s, and the last carried a packet 0.74 s after L+1. **The slowest payment waited 17.6 s**: see below. |
| 1,000 hosts, of which two never started | A process each, on loopback; 3 + 4 validators | Passed on 998. The first host took 0.4 of a core, 356 MB and 1,037 open files. |
| 1,000 watchers | 20 hosts; 3 + 4 validators | Passed. Their last waking, all at once, took under 4 s. |
| A `skip` relayer waking 216 blocks behind, to 15,500 packets, pruned blocks and no old node | One validator on the link; twice the busiest link's rate, and timeouts half as long | Passed. The first batch came after 8 s, and then 120 messages a second each way. |
| The same | 12 validators on the link, and all 24 processes held to three threads | **Failed 3.2 and 3.8.** The first batch came after 34 s, and then 40 a second. The starved linked chain also refused 25 payments. |

In the first, waits stayed under 3.5 s until 45 s after L. Then the machine's load rose, and the four late relayers woke while payments still ran. Two nodes
were answering all 60 relayers, and one spent half a core loading blocks for their searches. We did not separate the two causes. At full size the relayers have 15 nodes,
and wake after the load has ended. Probes cost less than we had feared: relayers' bytes in a block went from 0.1 MB to 0.4, beside 0.5 of payments, and execution from 0.33 s a second to 0.42.

The last row says that a late relayer's margin is CPU on the linked chain. Each pass reads the whole backlog again, and we left that as it is.
([That was not the cause](relaying-from-state.md#on-a-starved-linked-chain).)

## What was changed

| Found | Now |
|---|---|
| One machine of 1,000 that never started failed the run, after five minutes | The network is laid out again without it, 45 s after the others have come. Spares are simply listed. |
| A gateway's machine that was silent for 15 s failed the run | It has a minute |
| A gateway for 8 relayers took 0.16 of a core here, with no cost for its messages, and four would have shared a one-core machine | One for 4 relayers, reckoned at half a core. A large linked chain's primary is reckoned at half a core too. These are estimates. |
| The end read the whole record at least three times before the audit did | Once, as a rule. The drain waits for the chains to show no transfer under way, and the survey uses the drain's reading. |
| Progress told only of payments | Every 20 s, nodes by stage, those behind, packets under way, and chains that have stopped |

The drain's end is now dated by the last entry of the reading that found nothing outstanding, and not by when that reading finished.

We had meant to overlap the stages of the set-up, but links and the launch take 20 to 30 s together and need the state. The run's length is set by the scenario: generating the
state, a minute of load, and the couriers' fault of ten minutes.

The audit of the first row, without its replay, took 7.7 s and 0.95 GB on eight threads, for 213,000 transactions and 8,800 blocks in 258 MB. No record of the full size could be made here.
By arithmetic it has 750,000 transactions, 35,000 blocks and 15,000 headers of 44 KB, in about 2 GB, and takes 30 to 45 s.

## Every vote, at any size

Above 64 nodes, check 1.10 heard the votes that four nodes saw. A node reports every vote that it sees, so listening to all 260 would be 94,000 messages a second.

| Option | |
|---|---|
| Each host subscribes to its own node | Not built. The node would spell out 360 votes a second to yield two, and a vote that it signs and then drops is never reported. |
| **Each host reads its own node's consensus log** | Built. CometBFT writes a vote there before it acts on it. Only entries that hold the node's address are decoded. |

The log was already read when a node was about to lose its disk. It is now followed as it grows, since nodes trim it. The check fails if a validator signed a block
and the record has no vote of its own, unless its machine was lost.
