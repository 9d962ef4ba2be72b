# Yes, once a third of the power holds it

*These receipts have been removed, since [a peer could lie in them](bug-F13-lying-peer.md). A yes now comes with the block.*

*Since changed: see [what a wallet is told](what-a-wallet-is-told.md).*

**Problem.** Yes meant that one peer had a payment, and from arming one new validator. [The third review](internal-review-3.md) (13) cut two old nodes off
together before arming, and lost 23 to 34 accepted payments in each run. We had [called that a limit](accepted-and-fair.md), but promise 4.2 does not allow it.

**The rule.** Yes needs holders with a third of the seated set's power, so that every quorum has one, and of the planned set's too while the gate is armed.
One must be another node. A block will do instead. This replaced receipts by era, pushes to heirs, the special case for stock peers, and the check for a late block.
Eras now only say what a new validator logs.

## How a node learns it

On a sparse mesh a third of the power is two or three hops away.

| Option | Against it |
|---|---|
| A bitmap of holders for each payment | Some MB a second on each node at the full rate. Reasoned, not run. |
| A bitmap for each entry node's stream | As many bitmaps as nodes, on every link. Reasoned, not run. |
| Wait for the block (788a763) | Simplest, and no peer can lie about it. But a client that waits for each answer, as Hermes does, gets one transaction a block, and a stall refuses everyone. |
| **One number for each validator, translated at each hop** | Unsigned, and it needs the exceptions below |

A node numbers transactions as it takes them in, and marks its announcements with the count. When a peer has taken in all up to a mark, it notes the highest of
its *own* numbers for them. Whoever holds that many of the peer's holds all up to the mark. So a receipt is a few marks and a byte for each validator,
whatever the rate or the distance. It goes at most once in 60 ms, mostly in a message that was going anyway.

A number cannot say "all but this one", and honest nodes do refuse things, such as a rival relayer's transaction. Stopping at one would stop all receipts. So the
node names it as a *doubt*, which goes back ahead of the receipt, and that transaction alone waits for its block.

## Measured

All on one machine that had other work, and too few runs to tell small differences. Times are in ms, p50 / p99.

| Validators, rate | Build | Load average | To yes | To saved | Median cores |
|---|---|---|---|---|---|
| 3 + 5, 1,500 a second | Old | 15 to 32 | 19 / 84 | 1,519 / 5,035 | 1.54 |
| | Receipts | 32 to 48 | 45 / 88 | 1,082 / 1,678 | 1.47 |
| 8 + 18, 400 | Old | 39 to 113 | 24 / 413 | 1,457 / 4,745 | 0.45 |
| | Receipts | 41 to 61 | 103 / 412 | 1,407 / 2,886 | 0.51 |
| | Receipts | 34 to 83 | 100 / 418 | 1,612 / 4,466 | 0.50 |
| | Receipts, and the old wallets | 80 | 110 / 452 | 1,446 / 4,745 | 0.48 |
| | The block | 110 | 1,078 / 2,725 | 1,256 / 4,304 | 0.46 |
| 20 + 40, sparse, 30 | Old | 44 to 74 | 23 / 77 | 917 / 1,657 | 0.22 |
| | Receipts, and the sync below | 12 to 80 | 150 / 400 | 1,009 / 1,973 | 0.17 |

The wait until saved follows the machine's load more than the design; the first pair is no gain of ours. CPU went up a tenth in one setting and down in two.
In profiles at the full rate, the pool's sending and the connections' routines were 5.4% of a node before and 4.2% after.
One more pair at 1,500 a second ran side by side on an overloaded machine, and both failed: slowest waits of 66 s (old) and 75 s, the new one with a full pool.
8 + 18 at the full rate does not fit on the machine, and was not run.

The reviewer's scenario now loses nothing, in three runs of three. Of the other twelve, eleven were kept. In `cut-then-killed` a node that had just been cut off gave one empty
search, 2.6 s after the save. That is finding 12 again, which this does not touch.

## What else had to change

**The load's wallets** waited for each answer before sending more, which would have added the time to yes to a busy account's wait. They now send on after 40 ms,
over up to 2,048 connections. At 8 + 18 the gain was lost in the noise. It is meant for three hops, and for when only a block will do.

**Power cuts.** When every machine lost power at once, what had got a yes in the last 0.3 s was lost, since the log was synced once a second. The node now syncs it
before it answers, while the receipts are on their way. Clients share a sync, at most 25 a second and half of the disk's time. It has not been tried with real power cuts, or on a slow disk.
