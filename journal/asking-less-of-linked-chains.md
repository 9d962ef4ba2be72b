# Asking less of linked chains

## The problem

In `surge.toml` the slowest payment of all was [a transfer on a linked chain](where-the-time-goes.md), at 2.0 to 4.0 s, where the chain's own took under 2. The report does not trace those, since their nodes are unmodified.

## Why they wait

The full scenario did not fit the three cores at hand. So these runs have one linked chain, one validator on each side of the handoff, and 25 to 40 transfers a second across the link with peaks of twice that. `surge.toml` gives each link 40.
The two kept changes to the relayer were counted together, in a run that a mismatch of binaries cut short at the plan, so those figures are for each packet. A throwaway log in the gateway counted the calls, and the record gave each transfer's stages. The host withheld 18 to 31% of the cores, so **the counts can be trusted, and the waits only roughly.**

**A linked chain's node has one thread** (`GOMAXPROCS=1`), so that forty fit on a machine, and blocks of a second. At 40 transfers a second it is 38% busy on average, and so near its limit at a peak:

| Its CPU | Share | Whose |
|---|---|---|
| Writing answers as JSON, mostly events | 25% | The wallets' and the observer's `block_results`, and about a quarter the relayer's receipts and searches |
| Executing blocks | 13% | Mostly relayed packets, which are the load |
| `CheckTx` | 9% | Wallets and the relayer |
| Simulations | 6% | The relayer |
| Other queries, and proofs | 8% | The relayer and the couriers |
| Searches | 3% | The relayer |

The slowest transfer of a run at 30 a second waited 2.03 s: 0.15 to be admitted, 0.85 for its block, and **1.04 from the block's decision until its wallet had the result.** In that second the one thread executes the block, and then writes its events three times at once: for the wallets, for the observer, and as the relayer's receipt.
The floor is the block time and one execution, about 1.2 s. All that relayers and couriers could spare is about a fifth of the node's CPU.

When the node falls behind, a second cause takes over. Every query, `CheckTx` and step of consensus queues for one lock, and a relayer puts 32 proofs in that queue at a time. A wallet that must send in order then waited up to 20 s.

## What was tried

| Change | Result |
|---|---|
| **An ordered lane's messages get a transaction of their own** | Kept. One such message had its whole batch simulated, and confirmed by its receipt, with every event. Receipts fell from 5.1 KB a packet to 1.2. It costs a header, so couriers do not do it. |
| **One simulation serves up to seven later batches,** across passes, and of up to twice its size | Kept. With the change above, simulated bytes fell from 2.7 KB a packet to 1.0. A smaller batch pays for the sample's gas, and a rival is noticed later. So this too is only for relayers with no budget, which are the lab's. |
| **The observer reads a stock chain's block half a block late** | Kept. It is the instrument and not the load, and the record still has when the block was announced. Its gain was not measured. **This is a gain of the lab's,** and a comparison with 0.3.0 under its own lab includes it. |
| Three requests at a time, and not 32 | On a starved node the mean wait to be admitted fell from 2.45 s to 0.60, and the slowest from 27 s to 11. But the relayer fell behind, and couriers had to rescue 3,458 of 5,540 packets, against 51. Dropped. |
| Passes that overlap, a second apart | My guess was that a pass from a distant chain takes three blocks, and puts three blocks' packets into one. It took one. Blocks' results were no smaller (median 71 KB and 72, ninth decile 153 and 148), and transactions rose from 83 to 132. Dropped: it is 8f143d19. |
| Couriers that look less often | Not built. All queries of commitments together are 2% of the node's CPU, and rescues would come later. |
| More threads for linked nodes | Not done. It is what a real chain has, and would probably gain the most. But it changes the machine that the scenario measures, and none of our software. |

**No run has shown the slowest transfer to be quicker,** and `surge.toml` itself was not run with these changes.

Proofs in JSON-RPC batches of ten would keep the lock's queue short without slowing a distant relayer. That is untried.
