# B171. A stock node that was stopped during a block never indexed it

**Found by** an internal review, in random runs at 15 to 40 payments a second.

**How it showed.** After a SIGTERM and a restart, a full node on the chain's own `start` had a block, but `tx` found none of its 300 payments, for good. A wallet may then pay again, and Hermes could not clear that block's packet.

**Cause.** CometBFT indexes a block after it has saved it as executed. Its stop ends the indexer before consensus, a kill can fall between the two, and no start goes back.

**Fix.** Before CometBFT starts, `daemon` walks down from the last executed block to the first that the index has whole, and indexes those above it from their stored results, the oldest first. Since every start does so, a gap can only be at the end. `daemon.WithRoom` does the same for a chain with its own start command.

| Option | Verdict |
|---|---|
| Hold the stop until the block is indexed | No. A kill leaves the same gap. |
| Look for gaps in the whole history | No. That is a lookup for each block at each start. |
| Have the doctor name `cometbft reindex-event` | No. A warning is no fix. |

**Cost.** A start opens three of CometBFT's databases once more, and reads one block if nothing is missing.

**Left.** Gaps from earlier stops stay, until `cometbft reindex-event` is run. So do gaps in the index `psql`, which cannot be asked what it has. With `discard_abci_responses`, only the last block can be indexed.

**Test.** `TestAStockNodeThatIsStoppedDuringABlockFindsItsTransactions`, which was marked as failing, and those of `internal/module/reindex`.
