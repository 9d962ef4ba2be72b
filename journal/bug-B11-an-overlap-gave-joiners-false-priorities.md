# B11. An overlap gave stock nodes that state-sync a false order of proposers

**Found by** an internal review.

**How it showed.** Two of seven validators state-synced in an overlap. With every node up, 9 blocks came in 108 s.

**Cause.** The seats wait so far behind that CometBFT may rescale the priorities between two changes of the set. It stores a set only when that is updated, and works later heights out with no rescaling. `/validators` serves that, and state sync believes it.

**Fix.** In an overlap the module follows the priorities in every block. At a rescaling it returns an update that changes no power, so CometBFT stores the set. Where it does not know the priorities, it does so in every block. That is on an adopter that has never had a wholly new set.

**Weighed.**

| Option | Against it |
|---|---|
| An update in every block, always | CometBFT stores a whole set for each block, for up to 30 days. |
| Updates for some blocks after the seats join | We have no bound on when the rescaling comes. |
| Seat them at a smaller scale, and raise it a block later, so that they are less far behind | Each change of members would move every power twice. We had no proof that it ends all rescaling, and did not build it. |
| Replay from the last record in each block | Up to 1,024 steps, where a record for each block takes one |

The first test passed before the fix: its powers had no late rescaling. One of 25 random lists of seven had one within 40 blocks.

**Cost.** One record of the priorities in each block of an overlap. Subscribers see a `ValidatorSetUpdates` event with each such update. A small newcomer can cause the same on any chain, with or without the module, and that is left as it is.

**Test.** `TestCometBFTCanWorkThePrioritiesOutThroughoutAnOverlap`.
