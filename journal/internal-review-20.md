# The twentieth internal review: the promises, from outside

A reviewer who wrote none of the product recorded what clients sent and got back while nodes failed under load, and judged the records. The aim was [the new meaning of codes](one-front-end.md).
**Code 0 and the other codes held in every run. Whole searches did not, and that was still so at 670c3aa7.** `full-mempools` passed three times running, on eight cores.

## What broke: a range that reaches past the node's last block

[Transactions](../node/internal/api/README.md#searching-by-event) says that a search gives the answer of a node that has every block, or fails, and that it waits for a later block that the query names.
A node waits only for blocks that it has stored. If the range ends above those, it answers at once with what it has, and no error.

- **In the 3 s after it is cut off, a node answers short for blocks that other nodes have shown.** That happened 14 times in five runs, on both kinds of node. One found 144 of the 224 payments in blocks 83 to 86, and one 0 of 19.
  An indexer behind a load balancer would miss those for good. By the code, so would one that asks a node which merely lags.
- A range that ends at a block which no node has yet is answered short too, without the wait. That was 25 more answers.

The cause is `awaitSought` in `node/internal/txindex/search.go`, which waits for `min(last, sought.Last)`, and not at all if the range begins above `last`.
A likely cure, not built: wait for a named block that is a little above the last, and then say `catching up`. A far bound must go on meaning "no end", since clients use huge ones.
[That cure was then built](bug-N4-partial-searches.md), in cb04bc0b.

## How the check was made stricter

The outside checker excuses a yes from a standard node that a fault stopped, and `lab/review` only counted such losses. Neither sent top-ups, and `lab/review` used one route.
[It now](../lab/review/README.md) holds every kind of node to every code 0, by five ways. Its wallets also overspend and are topped up, send ahead of their sequence, sign twice, send at their deadline, and resend what has run.

Gossip hides most losses, so two new scenarios leave yeses on one disk. In `one-copy-left`, two nodes are cut off together, or the chain stalls; then one holder is wiped or vanishes, and the rest are killed.
In `last-copy-skips`, the holder that is left must skip to a later state. Its earliest block jumped by about 50 each time, so it did.

**The check can fail.** On f060093's binaries it found 272 yeses in no block, 162 refusals of bytes that ran, and a failure that later took effect. The audit of that version passed the same run.
The 272 include async yeses, which promised nothing then, and the successors of lost payments. Nine more lies are planted by its tests, and caught.

## Every run

Each of these had four cores, on a machine that was in other use. *Full* means `LARKSPURD_MEMPOOL_SIZE=300`. A yes is *orphaned* if its node went down before a block was seen to have it.
The slowest wait is in seconds, for the review's wallets and for the rehearsal's own load. The audit passed every run.

| Commit | Scenario | Nodes, mempool | Yeses | Orphaned | Lost | Codes | Slowest | Verdict |
|---|---|---|---|---|---|---|---|---|
| 8b745b12 | `one-copy-left`, full | Standard, pool | 2,578 | 122 | 0 | 114 | 24.6, 34.0 | **Failed** `whole-search` |
| 8b745b12 | The same | Standard, CometBFT's | 2,353 | 169 | 0 | 92 | 27.6, 44.1 | Passed |
| ee123978 | `last-copy-skips` | Standard, pool | 4,348 | 241 | 0 | 73 | 35.5, 12.4 | **Failed** `whole-search` |
| ee123978 | The same | Standard, CometBFT's | 4,905 | 245 | 0 | 100 | 33.2, 13.1 | **Failed** `whole-search` |
| ee123978 | `one-copy-left`, full | Fast, pool | 2,672 | 1 | 0 | 99 | 21.2, 25.8 | **Failed** `whole-search` |
| 670c3aa7 | The same | Standard, pool | 3,205 | 131 | 0 | 95 | 26.5, 32.6 | **Failed** `whole-search` |
| 670c3aa7 | The same | Standard, CometBFT's | 2,919 | 145 | 0 | 89 | 28.7, 36.7 | **Failed** `whole-search` |
| f060093, as a control | The same | Standard | 2,558 | 36 | **272** | 2,265 | 32.8, 47.6 | **Failed** five rules |

Of the 22,980 yeses before the control, blocks ran 22,720, and 52 of those waited for a top-up. Signers voided 52 on purpose, and 208 came in the last half second of a record. None of the 662 codes was for bytes that ran.

The outside checker's `full-mempools` ran unchanged, on standard nodes and eight cores. Each record was then judged again with no excuse for any yes, and passed that too.

| Commit | Audit and checker | Slowest of the load | Slowest of the checker's | Yeses, none lost |
|---|---|---|---|---|
| 8b745b12 | Passed | 49.6 s | 19.9 s | 952 |
| 8b745b12 | Passed | 49.9 s | 21.4 s | 1,139 |
| 8b745b12 | Passed | 40.0 s | 17.4 s | 806 |
| ee123978 | Passed | 41.5 s | 18.0 s | 1,275 |

The mempool changed between those commits, and the later had only one run. [V13](bug-V13-full-mempools.md) has failed on four cores, which these runs do not answer.

## The promises

| | Promises |
|---|---|
| Held | Code 0 survives one node's being killed, stopped, wiped, skipping blocks or vanishing, and the killing of all (6.6). A code is final, and is given only to bytes that cannot run (6.5, 1.11). What was "not kept" never ran. Results, lookups by hash, balances and sequences were true and fresh (1.7, 1.9, 5.1). The audit's checks 1.1 to 6.9, as far as these scenarios reach them. |
| Broke | A search is whole, or fails; and so "cutting off a node never costs a right answer" |
| Only touched | Vouched results: all agreed with the next header, but no node executed wrongly. Leases: wiped and restarted validators never signed twice, but none had a twin. Notices: one validator stopped and came back during each plan of `one-copy-left`; when it was shed was not checked. |
| Unchecked | Power cuts, stock nodes, sentries, seeds, liars, strangers, remote signers, contracts, slow blocks, and more than one machine. Batches, websockets, hasty calls, gRPC's and REST's async mode. Unordered, multisig and amino transactions, and copies. The lapse after an hour. `block_search` and `GetTxsEvent`. Upgrades and old homes. The older scenarios of `lab/review`, under the stricter rule and the added wallets. |

To repeat the strictest run, after `make build`:

```
LARKSPURD_MEMPOOL_SIZE=300 lab/review/run.sh OUT standard lab/review/scenarios/one-copy-left.toml --set chain.mempool=cometbft    # and without --set
```

## Repeated after the last fix

A reviewer who wrote none of the product ran these at e0aefb5d, which has the code of cb04bc0b. They ran side by side, once each, on standard nodes. **Four passed, and one failed.** The audit passed all five.

| Scenario | Mempool, cores | Verdict | Slowest of the checker's, of the load | Yeses | Lost |
|---|---|---|---|---|---|
| `one-copy-left`, full | Pool, 4 | Passed, with 246 ranges answered | 29.3, 31.9 s | 3,114 | 0 |
| The same | CometBFT's, 4 | Passed, with 254 | 30.2, 32.8 s | 3,160 | 0 |
| `full-mempools` | Pool, 8 | Passed | 20.0, 48.3 s | 898 | 0 |
| The same | The same | **Failed** the outside checker's `packet` | 20.3, 52.8 s | 1,067 | 0 |
| The same | The same | Passed | 22.8, 49.4 s | 888 | 0 |

**The failure** is one packet that "was refunded before its deadline". By the record it was not. Its deadline was at second 10.80, and block 112 has the time 11.07. A quorum signed that block at 12.08, and half the power was paused by 12.14.
The far chain had header 112 and refunded the packet by 12.50, and the packet was never received. The checker wants to have seen such a block within 2 s of the refund, and saw this one at 20.23, when the pause ended.
It learns of blocks from `status`, which names only [the vouched block](vouched-height.md). So the likely cause is that a relayer can get a committed header which `status` does not yet name, and this can recur. The checker was not changed, nor the run repeated.

**By reading,** the new wait cannot deadlock: it comes before the application's locks, gives up its turn, and ends after 10 s. A range with no upper bound, or one over 1,000 blocks ahead, still ends at the node's own height with no error, as documented.

**Two tests that ea67543a changed** were read too. That of a parked chain keeps every assertion, and is no longer skipped. That of the known issues is **looser**: a mark is now accepted for any of the 22 bugs that the limits link to,
fixed ones such as N4 included, and the five marked limits (J19, J33, K1, K14, T20) could lose their tests unnoticed. Naming those five, and requiring equality again, would make it as strict.
