# One door

**The problem.** An overloaded node had five answers, and each saw one queue: `lag` (how late admissions were), `pace` (ten seconds of busy blocks), a line for room with ages that peers shared, a ration that held clients for up to a minute, and the turnstile for public connections.
A stress test of 0.3.0 showed what fell between them. A fast node never told public wallets `no room`: they had no answer in 75 s, or were blamed for a read timeout. A standard node's refusals took 8 s. With local addresses, pools held 30 s of work and blocks came up to 29 s apart.

We wanted, at twice and ten times the capacity: 85% of it committed, 5 s for what is admitted, 1 s for a refusal, and 10 s until all is normal. **Those four were not shown together in any run here.** [The figures](#what-was-measured) say which were missed, and why.

## The design

[The door](../node/internal/mempool/door) is asked once for each request, before anything is decoded. It refuses if the wait behind the present queue would be too long.

| Choice | Why | What else was considered |
|---|---|---|
| Count everything, and time a sample from its coming to its block | What was ahead of a sample, divided by its wait, is the queue's rate. That allows for queues that a node cannot see, and for transactions that no block wants. | A limit on the age of the oldest, as in CoDel: at ten times the load, 20 s of work is in before the first is 2 s old. The cost of executing a block: optimistic execution hides it on a fast node. |
| A request is let in or refused whole | A batch's answer comes whole, so a refusal would wait for the others' block | |
| The first refusal comes 1.5 s above the target | A short peak passes. That same margin then sorts clients, accounts and ages. | |
| What gathers while no block comes is excused | Below capacity, nothing should be refused for a fault or a handoff | Not under a long queue, since a slow block looks the same |
| Tables of a fixed size, with no entry to release | Memory does not grow with clients or accounts | |

`lag.go`, `pace.go`, and the old door are deleted. 419817b1 has them. A line for room is left, in the front end, for a mempool that reaches its `size` first.

**Blocks come first** in three ways. The queue is bounded. A proposal holds what the node has lately run in a block's time. And while consensus waits for the application, wallets' checks get half of the cores. The last two came in with other changes, so **their own gains were not measured.**

## What went wrong on the way

The door's tests run it against a model of a chain, on a clock of its own. That found the first and the last of these, and rehearsals the rest.

1. **Samples alone understate the rate.** With blocks of a second, all room is taken just after a block, when little is ahead. The limit spiralled down, to 31 to 44% of the capacity. The rate is now at least what blocks ran, unless the samples waited longer than that explains.
2. **Evidence faded just when it mattered.** A new validator refused for so long that it had no samples, fell back to the allowance of an untried chain, and let in 15 s of work. Blocks that leave a queue behind now count as evidence too.
3. **So a queue that no block wants could shut a quiet node for good.** With nothing timed, it now lets in 20 a second to find out.
4. **Prompt refusals took the node.** See [below](#the-roofline-of-a-refusal).
5. **Fairness starved busy accounts.** The first version weighed each account by what it had had, and kept no ages. Just above capacity, in `default-rate.toml`, the slowest 1% then spent 31 s being refused while a typical payment took 3.5 s.

For the last, the model has 300 wallets that send again in order, at 1.5 times the capacity for 30 s. Perfect order would give 15 s.

| The longest wait to get in, s | 200 a second, blocks of 1 s | 2,000, blocks of 0.25 s |
|---|---|---|
| Only hogs are weighed down; no ages | 42 | 38 |
| Ages on a fixed scale of 45 s | 31 | 35 |
| The unseen rest of a backlog ages only while it is refused, a first try | 28 | 38 |
| And until it is let in again | 28 | 31 |
| Ages beside the oldest, as now | 25 | 22 |

Two wrong guesses cost time there. A quicker pace for a backlog's rest only moved the wait to others. And outliers of 70 s were two accounts that shared a slot, and wiped each other's age.
At first ages stayed on one node, and a restart lost them. That opened [V13](bug-V13-full-mempools.md#with-one-door) again, so they are saved and told to peers once more.

## The roofline of a refusal

A refused request costs about 100 µs and 5 for each transaction, nearly all of it HTTP's and the kernel's. On the crowded machine it was about twice that. A payment costs a fast node some 250.
At ten times the capacity there are nine refusals for each payment. So on a node that is bound by its cores:

| Payments in a request | Refusals for each payment, µs | The most that can be committed, if all are answered at once |
|---|---|---|
| 1 | 945 | Nothing: refusing ten times the capacity takes four times the cores |
| 10 | 135 | About 40% |
| 100 | 54 | About 75% |

**So 85% and a refusal within a second cannot both be had there.** We chose the blocks. Refusals get a tenth of the cores, and beyond that a flooding address waits for its answer, up to 8 s. At twice the capacity in batches of ten, they stay within that tenth.
To do better a refusal must cost about 2 µs, which needs a filter that does not parse HTTP.

Public broadcasts no longer wait at the turnstile. A read that looks like one is lent its cost, which is repaid at the door, and junk uses the loan up. By gRPC, or if the node serves TLS itself, they still wait there, but that wait no longer counts against the client.

## What was measured

`overload.toml`, cut down to five cores: each node had **one** core, and others' builds ran beside them. The same signature took 52 µs in one profile and about 90 in another. A node's heap also grew from 0.2 to 2 GB in each run, and its rate fell by more than half meanwhile, with or without refusals.
The capacity is the best 8 s, so it is far above what a minute could hold. Each row is one run, and none is of the final code.

| Node | Offered, times | Code | Committed | Admitted: median, slowest, s | Refusal: median, slowest, s | Normal after, s | Steal |
|---|---|---|---|---|---|---|---|
| Fast | 2 | The door alone | 39% of 4,733 | 2.3, 12.4 | 0.09, 0.8 | 0.6 | 9% |
| Standard | 2 | With blocks sized by time, and the ration | 103% of 834 | 2.9, 15.6 | 0.04, 0.5 | Not in 20 | 28% |
| Fast | 7 of 10 | Refusals held for 250 ms at most | 20% of a given 3,000 | 2.1, 13.2 | 0.7, 3.0 | 4.4 | 13% |
| Fast | 2.4 of 10 | Held for up to 8 s | 57% of the same | 2.4, 9.3 | 4.2, 5.7 | 3.5 | 16% |
| Standard | 5.8 of 10 | And the second fix above | 58% of 1,420 | 2.7, 15.8 | 4.5, 5.5 | 9.7 | 7% |

The crowd has at most 4,000 requests under way, so it sent less than it meant to once answers were late. Every handoff came during the overload. No refused payment took effect.
The slowest admitted payments came at the handoff or as a joiner became ready, when the rate fell to a fraction within a second. The door cannot take back what it has let in.

In the last run one packet of 537 was refunded. Its wallet shared the flood's address, was refused for longer than the packet's 45 s, and had fixed that deadline when it signed. No other run refunded any.

The stress test's script, two validators on one core with 3,000 public connections, no longer shows its fault. Every call had code 0 or `no room` within 13 s. That was a copy whose client ran at the nodes' priority.

## What is left

- An untried chain takes 5,000 transactions at once. At 700 a second that is 7 s, once, as an overload begins. A larger burst is refused in part, even if it would have been quick.
  The script's control lost 473 of 5,916 that way, so a fast node now takes up to 15,000.
- Behind one address, a node cannot tell a flood of many accounts from other wallets.
- The gate waits up to `patience` for mempools that hold over three seconds' work. The door usually keeps them below that, but not by design.

## Slow rounds are no overload

[At full size](at-full-size-again.md) the door of 76aa2890 refused 443,184 payments in one run, while blocks of 235 to 900 payments went by. No run on one machine had shown it. There were two causes.

1. **Gossip looked like a standing queue.** A block "left a queue behind" if 1,000 payments that waited before it were not in it. At 4,000 a second, that is what is on its way to a proposer 250 ms off. So the door took a healthy chain for a pressed one, excused no gap, and never learnt a slower pace of blocks. The threshold is now what the chain commits in 750 ms, and a slow sample alone no longer counts as pressure.
2. **A limit in seconds starves slow blocks.** With a quarter of the power cut off, blocks took 1 to 3 s, so two seconds of payments did not fill the two blocks that are always under way. Blocks shrank, the measured rate fell, and the limit with it. The queue may now hold two and a half of the largest of the last eight blocks, up to three times the limit in seconds.

The door's model now has gossip, and the gaps between blocks of that run, with a capacity of 10,000 a second under a load of 4,000 and 8,000.

| Door | Of 624,000 payments |
|---|---|
| 76aa2890 | 581,990 were refused |
| The first change alone | Most blocks met refusals, and some were empty |
| Both | 27,300 were refused, all as the load doubled during the longest gap, of 3.1 s. None is if that gap is 2.7 s, as in the test. |

The price is under a true overload, where full blocks that take over 0.8 s now lengthen the admitted wait to two and a half of them.

## Full blocks on a standard node

That price proved high on a standard node, whose blocks are slow whenever they are full. Its largest recent block is one that overran, by up to a half, so the queue held five to six seconds of work.
From when its blocks leave a standing queue until the overload ends, it now goes by their median. A fast node does not, since that could not be tried at full size.

| In the model: blocks of 1 to 1.9 s, at 2.3 times the capacity | Committed | Median wait, s | Slowest |
|---|---|---|---|
| By the largest block | 98% | 5.1 | 8.5 |
| No allowance for blocks while a queue stands | 88% | 3.5 | 8.3 |
| By the median while a queue stands | 97% | 3.8 | 7.1 |
| By the median always. This refused 5,090 in the test of slow rounds. | 94% | 3.1 | 5.0 |
| **By the median until the overload ends** | 96% | 3.1 | 5.0 |

The second and third flap: a shorter queue no longer stands, and the limit jumps back.

These are `overload.toml` with one old and one new standard node of two cores, on six cores that other work shared. Each is one run, and the capacity was measured in it unless it says otherwise.

| Code | Times the capacity | Committed | Admitted: median, slowest, s | Slowest refusal, s | Normal after, s | Handoff in the overload | Steal |
|---|---|---|---|---|---|---|---|
| a780b7ec, with checks by precedent | 2 of 3,091 | 77% | 5.7, 11.2 | 0.34 | 4.4 | No | 0% |
| With the pause for checks, and the second row above | 2 of the same, given | 64% | 4.2, 9.1 | 0.76 | 4.5 | No | 0% |
| 6c864ddf, which [reads peers during a block](bug-V191-deaf-while-executing.md) | 2 of 1,790 | 73% | 6.3, 13.3 | 0.43 | 4.9 | Yes | 0% |
| **By the median, as now** | 2 of 2,651 | 78% | 5.0, 11.0 | 0.60 | 4.6 | Yes | 5% |
| With checks by precedent and 76aa2890's door, on one core each | 5.1 of 1,311, where 10 was meant | 62% | 3.6, 16.5 | 8.3 | Not in the run | Yes | 3% |

**85% and 5 s were missed in every run.** The first, second and fourth failed their audits; where the reason was read, it was that the lab's own wallets were late. The load average was over 200 in the third and fourth.
In the fourth, the slowest 1% spent 4 s between one node's mempool and the proposer's, whose line for checks they had to go through as well. Fast nodes were not run again.

Refusals were about a sixth of the one-core node's profile, spread over HTTP, parsing and the answer, with no part worth cutting alone. A full `fair.Pool` read every lease for each newcomer, which took 67 µs with 10,000. It now does so every 5 ms at most, and takes 1.3.
