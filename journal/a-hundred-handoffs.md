# A hundred handoffs

The longest route among the scenarios had eight handoffs. The aim was that one small network changes hands 100 times in a row under load, with a clean audit, and with no
growth in memory or in the time of a switch.

**It did so with each kind of node, and a switch took no longer at the end than at the start. A node's memory does rise over such a run, but it rises nearly as much
under the same load with no handoffs, as its caches fill.** On the way we found one leak, and work that grew with each handoff both in blocks and in couriers.

## The network

[`hundred.toml`](../lab/scenarios/hundred.toml) follows a lap of ten handoffs ten times, in a quarter of an hour. A lap goes from each source to each other one, and from a list to a list.
There are four sets of three validators, so the two sets at a handoff never have a key in common. The chain becomes a new consumer of the provider thirty times. Blocks come every 250 ms, with 20
transactions a second. There is one link with a relayer, a light client, and two couriers. After the last handoff one node is wiped, and has to join again.

A rehearsal gave each list fresh nodes, and stopped none, which would have meant 126 of them. Having each list leave afterwards would have filled every node's peers with dead
addresses. So `plan.lists` lets a few sets take turns, and the same twelve nodes run from the first lap to the last. The price is that only the first three handoffs wait for nodes to sync.

## The result

Both runs were at efe86cc, on 8 cores of a machine that was busy with other rehearsals. Times are a lap's median. Memory is resident: of the median node, and of the larger courier.
The reports, less their `diagnosis`, have every handoff: [fast](../lab/bench/scale/reports/hundred-fast.json), [standard](../lab/bench/scale/reports/hundred-standard.json).

| Nodes | Handoffs | Plan to L: the provider | Plan to L: a list or staking | L to L+1 | Slowest transaction | A node | A courier |
|---|---|---|---|---|---|---|---|
| Fast | 1 to 10 | 8.7 s | 3.8 s | 0.24 s | 0.94 s | 430 MB | 80 MB |
| | 41 to 50 | 8.8 s | 3.6 s | 0.26 s | 0.94 s | 567 MB | 82 MB |
| | 91 to 100 | 8.6 s | 3.6 s | 0.25 s | 0.95 s | 705 MB | 83 MB |
| Standard | 1 to 10 | 8.8 s | 3.7 s | 0.25 s | 0.86 s | 454 MB | 81 MB |
| | 41 to 50 | 8.5 s | 3.5 s | 0.25 s | 0.94 s | 558 MB | 84 MB |
| | 91 to 100 | 8.6 s | 3.6 s | 0.24 s | 0.95 s | 602 MB | 85 MB |

None of 18,300 and 17,785 transactions was refused or lost. Five packets timed out with fast nodes, and three with standard ones. All were the provider's own, on channels that the chain had closed as it left.

On standard nodes no transaction waited over 1.1 s. On fast ones one waited 4.8 s, at the 22nd handoff, which took 12.8 s, and five other handoffs had waits of 1.7 to 2.7 s. At each of those moments the stock linked chain
was slow too, and in all but one so was the provider, so we put them down to the machine.

## Caches or leaks

The control is the same twelve nodes, which make four handoffs in the first minute and a half, and then none. It has two more transfers a second, to stand for the probes that are sent around a handoff.

| | Live heap at minute 3 | At minute 15 | The most resident memory of any validator |
|---|---|---|---|
| Fast, 100 handoffs | 130 MB | 199 MB | 737 MB |
| Fast, control | 132 MB | 194 MB | 728 MB |
| Standard, 100 handoffs | 136 MB | 164 MB | 628 MB |
| Standard, control | 138 MB | 161 MB | 625 MB |

A node lets its heap grow to three times what is live, hence the resident figures. A courier's live heap went from 9 MB to 10, and stayed at 9 in the controls. From the first lap on, a fast
node had about 262 goroutines and a standard one about 245, with no trend. Heap profiles, averaged over nine nodes, say where the growth is:

| What | Fast | Standard | Its bound |
|---|---|---|---|
| The index's recent blocks | 49 MB | | 4,096 blocks, or 128 MB |
| LevelDB's caches and write buffers | 13 MB | 20 MB | Fixed for each database |
| The store's cache, as the load adds to the state | 7 MB | 9 MB | `store-memory-mb` |
| Hashes of recent transactions | 2 MB | 4 MB | 100,000 to 300,000 in each set |

The first accounts for the difference from the control, where it grew by 41 MB: a run with handoffs has more heartbeats and relayed headers in its blocks. In a run of 170 handoffs that cache stopped growing once it had its 4,096 blocks, and the live heap was
227, 236 and 226 MB at minutes 21, 24 and 27. The other caches had not filled by then, and resident memory was still rising slowly.

To repeat the heap's figures, run with `GODEBUG=gctrace=1`, which every process inherits and writes to its log. A node serves profiles at the `pprof_laddr` in its `config.toml`. The control is the scenario with
`--set plan.laps=1 --set 'plan.route=["hub","list","list","staking"]' --set 'faults=[]' --set load.after=15m --set load.rate=22 --set load.cross_chain=0.18`.

## A leak in CometBFT's `subscribe`

Heap profiles showed contexts piling up under `rpc/core.(*Environment).Subscribe`. That handler makes one for each event that it sends, and defers its
cancellation inside a loop, so all are kept until the subscription ends. That is 450 bytes an event. It has nothing to do with handoffs, and a stock node does the same.
Public addresses already had a `subscribe` of ours, for its budget. Now the operator's own get it too, without the budget.

## Work that grew with each handoff

These were found by reading. At this size they did not show in the time of a switch.

| What | Before | Now |
|---|---|---|
| Every block read all changeovers twice, and wound down every former consumer. Its dearest cost, in gas, after 21 handoffs and after 99: | 244,000 and 639,000 | 171,000 and 172,000 |
| Each of the provider's updates read every consumer's record, at the relayer's expense. Its gas: | 47,800 and 77,200 | 41,100 and 41,300 |
| A courier attached to the provider's connection in every step | Once for each consumer that there had ever been | Once, and once more while a consumer joins |
| A relay read a channel that was closed at both ends, and cleared | In every pass | Once a minute |

A block now reads the history only back to the set in power. What is left to do for the past is done in turns: a block looks at one changeover, to see whether it has settled, and at one
of the consumers before the last two. An index of what is unfinished would have been exact, but it would have changed the module's state, and with it every recorded specimen of the audit. Turns need no state,
and cost a delay of as many blocks as there have been plans.

## Every attempt

All passed the audit. Those marked * shared their cores with builds or with another run, so their times rise and fall with that, by up to a quarter.

| Run | Code | What it showed |
|---|---|---|
| 10 handoffs, fast | b602984, with the new keys | A lap takes 90 s |
| 100, fast * | The same | The leak. The live heap went from 132 MB to 210. We first took the slower middle laps for growth, but the last were as quick as the second. |
| 100, standard * | 87638c8 | The leak again: from 142 MB to 176 |
| The two controls * | 6bb5dcf | Above |
| 170, fast * | 6bb5dcf | The index's cache reaches its bound. In the last lap a switch took 9.2 s to the provider, and 3.6 s to the others. |
| 100, fast; 100, standard | efe86cc | Above |

## What is left

- The queries `History`, `Status` and `ConsumerRecord` still read the whole past, and a courier asks two of them at every block. It also keeps each handoff's header, as every node's archive does.
- A block still reads every plan that was cancelled since the last handoff.
- No run was long enough for all of a node's caches to fill, so a leak of a few megabytes in a quarter of an hour could hide among them.
- There were no faults before the last handoff, and no changeover reached `settled`, which takes 21 days. A unit test settles 21 of them.
