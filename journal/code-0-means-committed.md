# Code 0 means committed

**The problem.** In 0.3.0 a standard node gave code 0 once two nodes had the transaction on their disks. That is a promise about a future block, made by nodes that do not make blocks. It was [chosen for speed](what-code-0-waits-for.md), and then mended case by case:
quotes of validators' prices, waivers of those prices, receipts that last through a handoff, copies to strangers, room for what unmodified peers spill. It came to six stages, three p2p protocols and a log.
Three ways to lose a code 0 were still open ([V55](bug-V55-code-0-below-the-validators-price.md), [V58](bug-V58-lost-with-the-old-set.md), [V75](bug-V75-a-price-with-no-way.md)), and V58's entry proves that no receipt can close it.

**The decision.** Every node answers a broadcast with its block, in `sync` and `async` mode. 7b375c02 is the last release with custody.

| Option | Why not, or why |
|---|---|
| Go on mending custody | Each mend had bred another bug (V55, then V75 and V94; V58, then V80), and V58 cannot be mended. |
| Wait for the block, always | Hermes all but stops: 222 to 234 of about 250 packets were unfinished, against 90 to 133. |
| Code 0 at admission, as on an unmodified node | A code 0 can be lost. It stays, as `"check"`. |
| **Wait for the block, except for relaying** | Chosen. A rival relayer could void those transactions anyway, and any relayer can build them again. |

The exception goes by a list of eight messages, and decodes the transaction as the SDK does. The mempool's existing class of "protocol" messages would have been wrong: its prefix `/ibc.core.` takes in version 2's `MsgSendPacket`, and handshakes.

## What went with it

- **Sorting of batches** ([V172](bug-V172-a-batch-spends-before-its-funding.md), [V173](bug-V173-joint-signers-in-two-batches.md)). A sort must guess which payment funds which. A batch is now admitted as sent, and a transaction whose predecessor comes later in it is refused at once. Classes still choose a block's content, but it is listed in order of arrival, after the heartbeats. In a backlog a later transaction can still get an earlier block, since that is how a flood is kept from holding up everyone. A client that needs the order now has a simple way: wait for the first one's code 0.
- **Spilling to disk.** What an unmodified peer sends to a full node is dropped, and the node has that peer send it again by hanging up, as before.
- **Waivers of prices.** What a home of 0.3.0 holds is offered at this node's own price. To keep the waiver would have helped only on a validator, since peers no longer take anything on this node's word.

A first version refused broadcasts on any node that was behind, as fast nodes do. Two tests of partitions failed: a standard node had let a wallet outlast a brief one, and that needs no receipt. So each kind keeps its way.

A reader of about 250 lines drains the files of earlier versions. It never writes them, so a kill loses nothing.
