# V50. `block_search` counted a block that was pruned as the page was read

Found by an internal review, as what [V45](bug-V45-pruned-blocks-were-counted.md)'s fix had left.

**Cause.** CometBFT's handler counts, and then passes over a block that it cannot load.

**Fix.** The search is made again if a block of the page was pruned meanwhile. After three tries it is an error.

**Test.** `TestABlockThatIsPrunedAsItsPageIsReadIsNotCounted` failed with CometBFT's handler alone.

**Cost.** A second search, in that moment only. Each answer is true of its own time: pages in ascending order still shift as blocks go between two calls.
