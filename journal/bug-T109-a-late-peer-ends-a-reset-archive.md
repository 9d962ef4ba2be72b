# T109. A reset archive gives up its history if its full peer is late (open)

Found by the internal test of the fixes of data, 9 January (data5/6).

**How it showed.** One configured peer had pruned, and the one with every block was down for 15 s. The archive fetched a state, and lacked its first 66 blocks. Another reset, with that peer up, replays them.

**Cause.** `Retention.Forbids` allows any skip by a node that holds no block.

**What is left to try.** Such a node should log `Cannot catch up` and wait, as it does once it has a block. That was not built. A node that has just fetched a state holds no block either, and must stay free to fetch another, so the rule needs the state's height too.

**Test.** `TestAResetArchiveWaitsForThePeerThatHasEveryBlock` is marked as expected to fail.
