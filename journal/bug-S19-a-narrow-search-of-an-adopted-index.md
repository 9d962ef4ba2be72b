# S19. A narrow search of an index from before adoption failed

**Found by** the internal test of these fixes, 9 January (answers2/5). The fix of [R9](bug-R9-a-search-held-every-match.md) caused it.

**How it showed.** An unmodified node had indexed 504,000 transfers from an exchange, and one to a customer. A search by that sender and that recipient failed after adoption, though it has one result.

**Cause.** CometBFT collects each condition's matches before it intersects them, and the bound counted them all.

**Fix.** Once one condition has been read to its end, the others' iterators skip the transactions or blocks that it did not match. A condition that is too wide is cut short. If a later one then narrows the search, that is run again. Otherwise it fails, as before.

Reordering the conditions was rejected: CometBFT reads ranges first whatever the order, and the order of conditions on the height changes their meaning.

**Test.** `TestOneNarrowConditionIsEnoughForASearchOfCometBFTsIndex`.

**Cost.** A search also holds up to two sets of 500,000 hashes. It still fails if every condition is wide, or if CometBFT stops before the narrow one because the parts read of two wide ones have nothing in common.
