# Serving and joining at scale

**The problem.** On machines of two cores, [30 GB took nine minutes to fetch](at-full-size-again.md#two-cores), the old validators read 20 to 95 MB/s meanwhile, and the slowest payment tripled. The next run was to have 80 old validators and 180 joiners.
One machine holds a tenth of that state for five nodes, and all of it stays in the page cache. So we profiled that, simulated the schedule at full size, and read the code for what grows. **None of these changes was measured by itself at 30 GB.**

## Where the time goes

A rehearsal of 2 + 3 validators with 3 GB (1.6 GB stored), 400 payments a second and delays of 50 ms ran on six cores at 0% steal, under `perf`. A joiner took about 15 core-seconds for a gigabyte.

| A joiner | % | An old validator | % |
|---|---|---|---|
| Unpacking, two-thirds of it Huffman's | 27 | **The scrub that follows each start** | **26** |
| Hashing | 26 | Serving 20 MB/s | 8 |
| Writing, of which 7 is the first touch of fresh memory | 20 | | |
| Reading sockets, and serving others | 10 | | |

So 17 GB is about 260 core-seconds, or 130 s on two cores, before the network's own cost.

Replaying is the smaller part. In `bench-payments --validators 1 --cores 2 --gb 2 --rate 2000 --join 0.05`, a joiner applied about a minute's blocks in 7.3 s, and was ready 2 s later. Three tenths of that CPU was the first touch of memory.

**The nine minutes were probably the validators' yielding, and not the joiners' CPU.** Six validators that [yield](joining-far-apart.md#yielding) all the way upload 30 MB/s, at which one copy takes 567 s. That run left no report to confirm it. Eighty would still upload 400 MB/s.

## What changed

| Change | Why | Its own gain |
|---|---|---|
| **A joiner prefers a checkpoint at a multiple of the interval.** | Nodes also save one [when their memory fills](profiled-again.md), at heights of their own. In a large set a joiner has one old peer, chose that peer's newest, and follows its neighbours only to one that its own peer has. The swarm then splits, at worst into single joiners. | [See below.](#checkpoints-out-of-turn) |
| **A validator is not asked while relays have 128 pieces to give.** | A joiner with five neighbours has room for 16 requests, and they take 15. So one was always open to its validator. | In the simulation of 80 and 180 with 16 GB, the validators' share fell from 4.8 to 2.4%, and the last joiner took 355 s and not 349. Half of what is left is the probe every 5 s. With a few validators nothing changed. |
| **The scrub pauses while the node serves state,** for up to 15 minutes. | At 30 GB it lasts through the whole handoff, and reads the store through a small page cache. | The 26% above. On two cores it is a sixth of one. It flatters the ratio of waits during the sync to those before, in which it still runs. |
| **A request's chunks are written side by side,** a megabyte at a time. | Sixteen requests were interleaved chunk by chunk, so a piece lay in 128 places. | Writing fell from 13% of the joiner to 5, leaving out fresh memory, which rose from 7 to 11. |
| **A server tells the kernel what a piece needs,** in a few runs. | From single reads the kernel guesses, and these machines let it read 8 MB ahead. | [See below.](#serving-from-the-disk) |
| **The list of complete pieces is kept up to date.** | Each poll looked up a chunk of every missing piece, under the importer's lock. | 2.4 ms a poll with 1.5 million chunks. The largest validators have 16 peers, so that was 15% of a core at first. |
| **The lab's proxies** read and write up to 256 kB at once, in buffers that they use again. | A joiner's state passes through one on its own cores. | 1.9, 2.1 and 2.2 core-seconds a gigabyte became 1.5, 1.6 and 1.8, with both ends (`BenchmarkAJoinersStreams`). This is the instrument's gain, and no node's. |

With all but the list of pieces, the same rehearsal's joiner used 15.9 s where it had used 16.4, and an old validator 12.1 where it had used 17.7, in 30 s of fetching. That is one run each. The fetch took 45 s in both, since two validators' uploads bound it.

### Serving from the disk

A throwaway test served 100 random pieces of a store of 1 GB on two cores, and emptied the page cache after every ten. Each row is two runs.

| The server | Bytes read for one sent | Core-seconds a GB | Seconds a GB |
|---|---|---|---|
| A validator, before | **4.2, 3.8** | 1.1, 0.9 | 2.8, 2.2 |
| Telling the kernel | **1.5, 1.4** | 1.0, 1.0 | 1.4, 1.3 |
| A joiner, before | 3.6, 3.7 | **3.0, 2.4** | 7.2, 6.2 |
| Only telling the kernel | 1.6, 1.6 | 1.1, 1.0 | 1.3, 1.2 |
| Only writing side by side | 3.3, 3.2 | 0.6, 0.6 | 1.7, 1.5 |
| Both | 1.0, 1.0 | **0.8, 0.8** | 1.1, 1.1 |

So read-ahead, with the scrub, would account for the 95 MB/s that validators read to send 20.

### Checkpoints out of turn

We found this by reading, and then brought it about with 10 old validators and 12 joiners, each with one old peer, and `store-memory-mb` cut to 20.

| Load | The validators' extra checkpoints | The joiners fetched |
|---|---|---|
| 200 a second | The same on all ten. **We had guessed that they always differ.** | One |
| 600 a second | Different from the second on, since blocks go on while one is saved | 105 or 106, in two swarms of seven and five |
| The same, with the change | Different | 100, all twelve |

Those cores were saturated, and the fetch took 26 to 49 s either way, so no gain in time was shown. By arithmetic, a joiner that is alone needs 14 minutes for 17 GB.
The runs also showed over eight extra checkpoints in a row, which is all that a status lists. It now always names the last regular one.

## What the size of the set costs

We profiled all nodes of a set of 20 at 200 payments a second, and of 56 at 40, with delays of 50 ms, to find one cost worth cutting. **We found none, and changed nothing.**
One of the nine best-connected of the 20 used 0.23 cores, of which reading and writing its peers' connections was 26%. So a core of the topology with 16 peers is no danger to two cores, as we had feared from counting messages.
Each of the 56 used 0.09 cores, at a block in two seconds, on saturated cores: 6% on the signing guard's calls, 5% on pulses, 4.5% on counting votes, 4% on verifying them, 2.7% on the last commit in `BeginBlock`, and 1.5% on signed outcomes. Scaled to 180, the largest is a hundredth of two cores.

## Read, and found sound

- **What is kept.** A poll renews a lease on the checkpoint and on every changeset after it, whatever `keep_blocks` is. A joiner needs blocks only from the end of its replay.
- **Rarest first** is still not needed. A validator is asked only for pieces that no neighbour has, at random.
- **A joiner takes no gossip while it fetches or replays.** Its switch has no mempool and no consensus until then.

## Left

- A joiner whose only old peer lacks its neighbours' checkpoint still fetches from that peer alone. That takes a start long after the others', or a validator that needs over an interval to save one.
- The largest validators have the most peers. By arithmetic they upload 1.4 copies where the rest upload 0.9, though they are the ones that the gate waits for.
- Half of the hashing is the standard library's handling of short messages. Two hashes at once, in assembly, might save a seventh of a joiner's time. We did not want new cryptographic code just before a release.

## BBR on the other sockets

Only the peers' connections [asked for BBR](at-full-size-again.md#tcp). Now every listener for clients and joiners does, and its connections inherit that, as do the swarm's dials. A node's calls to its `rpc_servers` do not, since only the sender's choice counts, and they send little. It was not run on a network that loses packets.
A second reading of the earlier change found no fault.
