# Compact blocks, and the rest of what CUBIC needs

**The problem** (U11). With CUBIC, round trips of 100 ms and one packet in a thousand lost, a connection carries about 0.56 MB/s, and [a chain committed 500 payments a second of 4,700](at-full-size-again.md#tcp). A node took each whole block from one peer, on the connection that carries its votes, though it held most of those transactions. [The specification](../node/fast/internal/consensus/README.md) has the protocol that was built.

## How it was measured

The kernel had no netem, and the lab's proxies end TCP, so they hide both CUBIC and the socket's queue. So each host of a rehearsal got a network namespace of its own, joined by a small program that delays and drops packets between TUN devices. The routes had `congctl lock cubic`, which also keeps a node that runs as root from choosing BBR.

Four cores cannot carry the load, so **both the load and the ceiling were halved:** 750 varied payments a second with peaks of 1,500, 5% IBC, and 0.4% loss. That is harsher than the target, since votes and padding do not halve, and stalls come twice as often for each payment. There were four validators in a mesh, and then one joiner. The host withheld about 2% where we recorded it. **Each row is one run,** and the slowest is the wallets' own figure.

## What each step gained

| Build | The slowest, until the plan | What happened |
|---|---|---|
| Before | 48 s, and growing | 9,000 of 73,000 were committed. Up to 700 kB waited in a socket. |
| Compact blocks, a short socket queue, and compression of messages over 8 KB | 5.9 s; then 172 s | Other tests shared the cores at first. One validator fell behind, never came back, and took another with it. |
| A slow peer is waited for while it delivers, and a second is asked for the compact block | 2.5 s | Two validators still fell behind for good. One block's parts came for 10 s. |
| Parts only after 3.2 s, stale ones dropped, 16 KB written at a time, compression from 4 KB | 2.2 s; in a later run 4.3 | In the first, all four kept up, but the joiner stayed 25 blocks behind. In the other, two fell behind on links that gossip had filled. |
| A link that has been full compresses from 1 KB, at half the messages. The feeder skips what the relay brings, and its blocks are compressed. | **1.6 s** | The joiner caught up, and took over. The slowest of all was 6.8 s, while it shared the cores. |
| The same, with all wallets on one node | 7.7 s | About 4,000 still waited between the peaks. The run was stopped after 65 s of load. |
| The same, with a validator paused for 5 s | 2.0 s | It took 20 s for its next nine blocks, and restarted to fetch changesets. Their senders had forgotten them, and nothing else was asked. |
| A block is expected only of a peer that still has it | 3.1 s | The paused one was back 2 s after it woke. One that was killed for 5 s had not caught up 50 s later: see below. |

The steps within a row were not measured apart.

**Our wrong guess was that compact blocks were the fix.** They worked at once: a block's 400 bytes a payment became 10 in a mesh, and 16 with what was missed. But every fallback sent whole blocks, in several copies, to a node that was late only because its links were full ([B216](bug-B216-copies-kept-a-node-behind.md)). Most of the work was there. The second wrong guess was a threshold of size for compression. Nine in ten messages had under 4 KB, and went as they were while the link filled.

## Bytes

| For each transaction that crosses a link | Bytes | The limit |
|---|---|---|
| In a whole block | 400 | |
| In a compact block, with its header, commit and what was included; with answers too | 12; 14 | 6 |
| Gossiped, on a link that has room | 347 | |
| Compressed, in messages of 4 KB; of 64 KB | 199; 147 | About 130: a signature, a key and two addresses, of which busy accounts repeat some |
| Offered, and requested, beyond the first hop | 34 each | 6 to 8 |

An idle link carries 22 kB/s of votes, pulses and vouches, nearly all of it the padding of CometBFT's frames to 1,044 bytes. Each message of gossip wastes half a frame more.

## With no loss

Two networks ran at once on the same four cores, before and after, with round trips of 100 ms. The cores were nearly full, and the host withheld 1 to 2%. Times are from before the plan.

| | A mesh of four, 350 a second | Three behind sentries, 200 a second |
|---|---|---|
| Bytes a payment on the busiest link, with votes | 354 to 232 | 907 to 565 |
| µs a payment: validators; sentries | 580 to 563 | 519 to 519; 698 to 672 |
| A typical proposal's spreading, ms | 77 to 77 | 213 to 196 |
| The same, for the slowest 1% of payments | 164 to 113 | 255 to 211 |
| A payment's wait: median; slowest | 0.50 to 0.50; 1.6 to 1.9 | 1.09 to 1.08; 1.7 to 1.8 |

**So with no loss it gains little, and the CPU's 0 to 4% is within the noise** of such pairs. These blocks had about 100 transactions. Large ones, which no longer wait for TCP's slow start, were not timed, nor was a set of 180, nor `surge.toml`, which four cores cannot carry.
`BenchmarkRebuildingABlock` takes 0.6 to 1.1 µs a transaction, and 13 ms for 15,000 among 100,000. Its floor is one hash and one copy of the bytes, which we put at 0.3 µs.

## Options

| | |
|---|---|
| Spread a peer's traffic over several connections | It would raise every ceiling, for standard nodes too. But it means a transport of our own under CometBFT, and one stream over many connections stalls at a loss on any. Not built. |
| Ask for the parts on any miss, as the review proposed | 10 to 25% of compact blocks missed something, so that would have sent over a tenth of all blocks whole. |
| Include nothing, and always ask | It costs a round trip at each hop beyond the first, since a block outruns gossip. |
| Unsalted ids, which need no pass over the pool | Anyone could make two transactions collide, and so have every block sent in parts. |
| Compress all gossip | It costs CPU on links that have room. |
| Offer by short ids | It would save up to 80 kB/s of a link at the peak. An offer outlives a block, so it needs a salt for each connection, and a table for each. Not built. |

## Gossip in order of arrival

[B103's fix](out-of-turn.md) stops a fetch at an offer that another peer is bringing. `BenchmarkGossipByTwoPaths` times a node two hops from the entry, with 50 ms on each link.

| ms: median, 75%, 99% | 0.4.0 | Now |
|---|---|---|
| The two peers offer different transactions | 243 to 248; 248 to 258; 260 to 284 | 244 to 245; 250 to 252; 272 to 280 |
| A third of them come by both | 243; 249; 266 | 250 to 335; **417 to 429;** 434 to 641 |

The peer that is asked first stays first, so what only the other has takes one more hop: **175 ms for a third of the payments.** The bytes are the same, but they cross one link. Waking the other fetch at once gained nothing ("Wake a peer's fetch as soon as the offer before it is done").
To fetch ahead and hold the bodies back would mend it. We did not build that: a late answer, a trimmed list of offers and a peer that fails each need a rule, and a mistake in any breaks the order for a fourth time.

## What still stands in the way

- **A single entry node** sends every payment on each of its links. At 3,000 a second that is 450 to 600 kB/s when compressed, which is the ceiling. So is a validator's link to a distant sentry. Only a fan-out through other peers would lift it, for one more hop.
- **A restarted node** takes the gap by CometBFT's block sync, which asks two peers for each block, uncompressed. With only three such links it got within 14 blocks, lost ground at the next peak, and then dropped peers whose answers came late. The chain went on without it. To compress those blocks as the feeder's are is the next step.
- **The swarm** is untouched. In these runs changesets were replayed at 220 to 450 kB/s, which barely gained on the chain.
- **Standard and stock nodes, and peers that are not configured,** still exchange whole blocks.
