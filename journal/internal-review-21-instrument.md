# The twenty-first internal review: the instrument

The question was whether [the new lab](a-lab-that-can-measure.md) or `bench-payments` flatters the node. The reviewer wrote neither, and recounted the record of the first run of `surge.toml`, at 53741eca.
**The waits are honestly counted, but do not cover every wallet.** The review changed no load, fault or timing of a rehearsal.

## What the slowest wait leaves out

**Wallets that never resend,** which send a twentieth of the load. None of their 2,479 errors was a refusal by a working node. All came from old validators that were leaving.

| Error | Count | Saved all the same |
|---|---|---|
| The dial failed | 2,160 | None |
| The connection closed with no answer | 310 | All |
| `the node is stopping` | 9 | None |

So **2,169 payments were never saved,** beside a report of "0 lost". The slowest that was saved took 2.98 s. The report's line for the slowest wait now gives both figures.
Most were the lab's doing. These wallets move only when all of a fault's nodes have exited, and one took 10 s. It was being profiled, and CometBFT waits for a profile to end. Don't profile a node that will leave.

**The paused validator had no clients.** Ordinary wallets use seated validators, as they did in the old lab, and it was paused before it was seated. Fixed wallets had not yet listed it.
We paused one for 15 s, 20 blocks after the handoff, at 100 payments a second. Its ordinary wallets waited up to 1.94 s, of which up to 1.5 s passed before the gateway gave up on it.
Its fixed wallets hung for up to 14.9 s and were told `catching up`, and none of those 22 payments was saved. That was not run at a peak.

## What held

| Question | Finding | By |
|---|---|---|
| Does a wait end when a client could know? | Yes. The broadcast's own answer crosses the delayed road, and comes with the block. On every node its median was 0.02 to 0.07 s less than the median wait. The reader has one delay where it had four, so only runs under one lab compare. | The record |
| Is every payment checked? | Its height and code must be in a verified block. But `surge.toml` is not replayed unless asked, so nothing independent executes its blocks. | Reading |
| Does the audit still catch bugs? | It caught all four that we planted: checks 4.5, 5.3, 6.5 and 6.6. The other three were only compiled. None of these runs is large enough for the parallel replay, whose induction we read and whose tests pass. | Runs |
| A hub of one validator | Not in `surge.toml` or `peak-small.toml`, whose set comes from the hub. | Logs, and reading |
| Busy wallets | Each stays with one node while it has payments pending. | Reading |
| Fewer resends | A lighter load than the old lab's, and the same for f060093's fast nodes. A request for each payment is a heavier one. | Reading |
| 4,500 connections to a node | The time in that queue counts: 1,485 of the 1,591 waits of 3 s or more had been in it, and it took up to 1.4 s. But it also keeps the lab's one address under the 5,000 at which a node stops waiting for room or for a predecessor. "None refused" is not shown beyond that. | The record, and reading |
| The check `wallets` | It sees only the load client, and not a starved proxy, gateway or block reader. Those lengthen waits, so it can pass a run that is too slow. Most of CI's runs send 20 a second or fewer, and would need a stall of 50 s. It failed none in one run of CI. | Reading |
| `peak-small.toml` | Its load, delays and links are `peak.toml`'s. It has 300 MB for 4 GB, and its early departure strikes nobody. The file now says both. | A diff |

## What broke

- **Three of the seven planted bugs had gone stale.** Two no longer compiled, and one was in a function that code 0 no longer passes through, so its rehearsal passed. CI now compiles all seven, which would not have shown the third.
- **`bench-payments` sent f060093's standard node an account's payments out of order.** 8,000 payments drew 18,187 refusals, and had not finished when we stopped them. It now gets them in order, as the stock node does. That was not timed.
- The stock node had our settings for IAVL, with no index and a third of the cache. It now has the SDK's. One starved run shows only that it works so.
- A rehearsal could no longer run a stand-in for `larkspurd` that has no `init`, such as `examples/adopter`.

## The benchmark's window

It counts all of a process's CPU time, so any compaction or checkpoint within it. We guessed that a fast node's run ends before the first checkpoint, and were wrong, at least for one validator on three crowded cores.
Its window was blocks 153 to 337, which has two. A quicker run may take fewer blocks, so the heights are now printed.
That run drew 31,704 refusals in 400,000 payments, whose cost is counted too.

A standard or stock node's run ends before it has pruned a loaded version, which is [over a third of IAVL's cost](store-stock-iavl.md). No run prunes blocks. Requests carry up to 100 payments. So a rehearsal's figure is the one for wallets.

## Tests that were changed

- `TestWithoutProposersEthereumFailsAfterTheSwitch` is sound: a client must succeed before the switch, and one must fail after it, for the right reason. Its first form was never committed.
- The conformance test asks again only of a mempool that works in the background, and still fails after 20 s. It cannot see a refusal that passes by itself.
- The load's test of overtaking has the same assertions.
- This review changed `TestTheChainChangesHandsOnEitherKindOfNode`, which told the kinds apart by an index that is gone. It now reads which consensus and mempool each node logs. Nobody else has checked that.
