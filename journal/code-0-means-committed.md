# Code 0 means committed

**The problem.** In 0.3.0 a standard node gave code 0 once two nodes had the transaction on their disks. That is a promise about a future block, made by nodes that do not make blocks. It was [chosen for speed](what-code-0-waits-for.md), and then mended case by case:
quotes of validators' prices, waivers of those prices, receipts that last through a handoff, copies to strangers, room for what unmodified peers spill. It came to six stages, three p2p protocols and a log.
Three ways to lose a code 0 were still open ([V55](bug-V55-code-0-below-the-validators-price.md), [V58](bug-V58-lost-with-the-old-set.md), [V75](bug-V75-a-price-with-no-way.md)), and V58's entry proves that no receipt can close it.

**The decision.** Every node answers a broadcast with its block, in `sync` and `async` mode. 7b375c02 is the last release with custody, and e940846c the last commit. b3c40ff5 deletes it: `node/` lost 3,400 lines of code, 584 of them generated, and 1,750 of tests.

| Option | Why not, or why |
|---|---|
| Go on mending custody | Each mend had bred another bug (V55, then V75 and V94; V58, then V80), and V58 cannot be mended. |
| Wait for the block, always | Hermes all but stops: 222 to 234 of about 250 packets were unfinished, against 90 to 133. |
| Code 0 at admission, as on an unmodified node | A code 0 can be lost. It stays, as `"check"`. |
| **Wait for the block, except for relaying** | Chosen. A rival relayer could void those transactions anyway, and any relayer can build them again. |

The exception goes by a list of eight messages, and decodes the transaction as the SDK does. The mempool's existing class of "protocol" messages would have been wrong: its prefix `/ibc.core.` takes in version 2's `MsgSendPacket`, and handshakes.

## What it costs

```
node lab/interop/pace.js lab/interop/scenarios/pace.toml OUT [--set load.cross_chain=0.03]    # CHANGEOVER_BIN names another build's folder
```

Three standard validators make a block every 6 s, and clients use one of them for 84 s. *Serial* and *hasty* send each payment as soon as the last is answered, up to 300. *Batches* does so with 50 a request.
In each round the builds ran side by side on the same five cores, which were overloaded in round 1 by four networks, and in round 2 by tests. The host stole 16%, 22% and 9% of the machine's time. So compare only within a round. Times are medians.

| Round, packets a second | Build | Serial: payments, each | A batch of 50 | Hasty | CosmJS: payments, each | Hermes, out and in | Unfinished |
|---|---|---|---|---|---|---|---|
| 1, 0.3 | 0.3.0 | 300, 55 ms | 0.5 s | 54 ms | 52, 6.3 s | 11.6 s, 12.3 s | 0 of 27 |
| 1, 0.3 | new | 15, 5.9 s | 4.2 s | 12 ms | 46, 6.2 s | 11.9 s, 11.3 s | 0 of 29 |
| 1, 3 | new | 15, 5.9 s | 3.5 s | 7 ms | 48, 6.1 s | 54 s, 49 s | 98 of 262 |
| 2, 3 | 0.3.0 | 300, 40 ms | 0.15 s | 31 ms | 53, 6.6 s | 59 s, 58 s | 176 of 254 |
| 2, 3 | new | 14, 5.8 s | 3.5 s | 6 ms | 53, 6.2 s | 59 s, 58 s | 197 of 256 |
| 3, 3 | 0.3.0 | 300, 24 ms | 0.15 s | 14 ms | 56, 6.1 s | 12.1 s, 13.6 s | 0 of 265 |
| 3, 3 | new | 15, 5.9 s | 3.7 s | 9 ms | 54, 6.0 s | 12.2 s, 14.3 s | 0 of 264 |

- **A serial client gets one payment a block,** where it got 20 or more a second. A batch waits for one block, so such a client gets its batch's size in each.
- **Hermes's medians are within a second of 0.3.0's,** both when it keeps up and when it is overloaded. In round 2 it left more unfinished, 77% against 69%. In round 3 its slowest packet took one block longer, 25 s against 18 s, with the same 90th percentile to a second. That is one run of each.
- **CosmJS's median is the same, and its tail may be longer:** the 90th percentile was 9.9 s against 7.1 s in round 1, and no different in the others. Its worst was 1.8 to 2 s longer in those. It sleeps 3 s after the broadcast's answer before it looks, so it now learns of its block 3 s late, and not 1.5 s on average. With blocks of under 3 s, each payment takes about a block longer. That was not measured.
- Hasty calls probably only seem quicker: on 0.3.0 the script's one thread was busy signing for the serial client too.
- Each waiting broadcast holds a connection for a block, on standard nodes too.

Round 1 has no row for 0.3.0 at three packets a second. The script failed there, on a connection that had closed while it signed a batch; it now yields between signatures.

## What went with it

- **Sorting of batches** ([V172](bug-V172-a-batch-spends-before-its-funding.md), [V173](bug-V173-joint-signers-in-two-batches.md)). A sort must guess which payment funds which. A batch is now admitted as sent, and a transaction whose predecessor comes later in it is refused at once. Classes still choose a block's content, but it is listed in order of arrival, after the heartbeats. In a backlog a later transaction can still get an earlier block, since that is how a flood is kept from holding up everyone. A client that needs the order now has a simple way: wait for the first one's code 0.
- **Spilling to disk.** What an unmodified peer sends to a full node is dropped, and the node has that peer send it again by hanging up, as before.
- **Waivers of prices.** What a home of 0.3.0 holds is offered at this node's own price. To keep the waiver would have helped only on a validator, since peers no longer take anything on this node's word.

A first version refused broadcasts on any node that was behind, as fast nodes do. Two tests of partitions failed: a standard node had let a wallet outlast a brief one, and that needs no receipt. So each kind keeps its way.

A first version also kept nothing across a restart. Four tests failed that stop a node with no peer, or have it restart itself, and expect its waiting payment to be committed. They are older than custody, and a node that restarts by its own decision should not drop what it holds. So a clean stop writes the mempool out once, and the next start offers each transaction once. No answer rests on that file.

A reader of about 220 lines drains the files of earlier versions. It never writes them, so a kill loses nothing.

## The scripts of earlier finds

Of the internal test of transactions, finds 2, 4, 7, 8, 9 and 10 do not show their bugs. Their controls were not run.

- The set-ups of 3, 5, 11 and K4-1 need a code 0 in a stall, or many quick ones in a row, and now fail. So did those of 1, 6 and 12 already.
- That of 13 builds a backlog with quick answers, and fails. That of V26 needs custody to offer a dropped payment again, and fails, since no block ever has it.

`TestAVoteGetsThroughAFullMempool` covers 5, and `TestWhatTheBackendHoldsGetsNoCodeZeroOnceItHasExpired` 13.
