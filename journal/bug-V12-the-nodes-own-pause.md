# V12. A block was overdue by the node's own setting, and not by the chain's pace

**How it showed.** By reading, and then in a test. With a `timeout_commit` of 1 s on a healthy chain of 30 s blocks, a node refused from 4 s after each block: validators call a height undecided only once it is late by their own setting.
That came with [V3](bug-V3-cut-off-together.md)'s fix. The other way round, a node set to 30 s on a chain of 1 s blocks would answer for 33 s once it was cut off.

**The fix.** The next block is due after the time that the second quickest of the last 16 took, by the times of their commits. Until the node has seen so many, its own setting caps that.
It does so always if the node is set to make no empty blocks, since idling is no pace (`TestTheIdlingOfAChainIsNotItsPace`). So a stall, or some absent proposers, lengthen nothing, and one quick block shortens nothing.

To have validators call sooner would also have stopped the refusals. It was not done, since every chain with slow blocks would then carry each validator's call each second.

**What it costs.** A node whose setting is too short still refuses between its first 16 blocks. If a chain quickens just as a node is cut off, the node goes by the old pace.

**The tests** are `TestABlockIsRecentByTheChainsPaceWhateverTheNodesSetting` and `TestSomeSlowBlocksDoNotMakeTheNextLookRecentForLonger`.
