# T105. An index that was turned off and on was put away

Found by the internal test of the fixes of data, 9 January (data5/1).

**How it showed.** A node with `discard_abci_responses` ran for eight blocks with no index. It then blamed another binary, and moved its only copy of all results to `data/kept/`.

**Cause.** N9's fix knew this binary by a mark on results that are saved by height, and such a node saves none.

**Fix.** While it has no index, it marks the last block's results, which are always saved. Any block that another binary executes overwrites that mark. A note of the height was not chosen, since it would outlive such a block.

**Test.** `TestAnIndexThatIsTurnedOffAndOnStaysThoughResultsAreDiscarded` failed before.

**Cost.** Such a node writes each block's results once more. If it crashes, has CometBFT replay a block, and is started again before the next, it still puts the index in `data/kept/`.
