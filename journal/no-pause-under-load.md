# Taking the waste out of a block

At 100 ms round trips a block needs 150 ms. It took 540, of which 300 were the pause. [The runs](never-wait-for-the-dead.md#what-it-gave) now show 240 to 300 on crowded cores.

## The pause

x/mint pays by the block, and downtime, pruning and expiries count blocks. Hermes [follows five a second](bug-K13-hermes-alone.md).

| Option | Median, slowest | |
|---|---|---|
| At most twice as often as `timeout_commit`, as before | 0.65 s, 1.40 s | Measured by setting `fullReserve` to nothing |
| No limit but Hermes's | | A busy chain would mint over four times its inflation, for good |
| Mint by time | | It changes app hashes, and is the chain's to choose |
| **Twice as often in the long run, with ten minutes in reserve** | 0.58 s, 1.26 s; 0.48 and 0.70 before the plan | Chosen |

With 1 s blocks the reserve lasts for about eight minutes of unbroken load. **Every rehearsal is shorter than that.** A chain that is always busy gets the first row, unless it lowers `timeout_commit`.
The pause now ends at some 30 waiting payments, where it took 300. So a chain with moderate traffic comes nearer to twice its blocks than it did.

The fixed wait for late precommits became a condition: it ends when all who have been voting are in.

## A block's way

A node's own votes waited for CometBFT's gossip to wake, for up to 25 ms, and then 4 ms for a flush. Its block was synced to the log part by part, and found by polling. They now leave as they are logged.
In the logs, precommits take 50 to 60 ms where the way is 50. In `surge.toml` a block of 1 MB was whole 10 ms after its proposal came, and one of 3 MB after 130 ms.
The lab delays in proxies, so TCP's window never matters there. This kernel has no `netem`, so **that was not measured**; Linux's defaults may add round trips to a large block.

## What quick blocks broke

- **A node a block and a half behind stayed there.** The relay kept one height ahead, and the feeder begins at two. Fetching a block took as long as making one. New validators were in that state at L, and the old set's precommits were held for 592 ms.
  The relay now keeps three heights, on the guess that the set stays. The same step took 139 ms, of which 100 are the way there and back.
- **Demand was read once.** A proposer whose pool had just been emptied slept for the whole pause, so a few blocks in each run took up to 1.2 s. It now looks again. Before the plan, the slowest wait fell from 1.60 s to 0.70.
- "Too far behind" was counted in blocks of `timeout_commit`. It now goes by the chain's pace.

Vouching still costs one way after execution. A quorum is now counted without the 10 ms rest. To sign sooner needs the app hash, which the SDK gives only once the block is decided.

## Syncs

These are calls of `fsync` for each block, on an idle fast validator of four. Writes with `O_SYNC` are not counted, here or in stock's 12: it makes two, and we make four, where we made five.

| | Before | After | |
|---|---|---|---|
| The consensus log | 6.2 | 3.8 | None after the node's own messages. The guard casts a vote again after a crash. |
| The sign state's folder | 2.2 | 0 | The state is one sector, overwritten in place. That took a signer of our own, which a property test holds to CometBFT's. |
| `config/` | 4.2 | 3.2 | The last commit goes with the next signature. One a second is the trust anchor's. |
| The prevoted block | 2 | 2 | |
| Blocks, state, application | 4 | 4 | |
| Archive, index | 1 | 2 | The index became synced meanwhile |
| **All** | **19.8** | **15.0** | **The aim of 12 was missed.** |

The copy of the last signatures could be overwritten too. But then an older one that is put back over it would keep its time of birth, and pass for true.

## An idle node

CometBFT 0.38 copies the round's state every 100 µs. Copying it on change took an idle validator from 3,880 wake-ups a second to 2,150, and from 121 ms of CPU to 106.
We had guessed that it was nearly all of the cost. A trace puts most of the rest in CometBFT's two gossip loops for each peer, and in its connections. Our own loops of 100 ms are under a tenth of the wake-ups, and stay.
