# V18. A fast node denied a saved payment whose results were damaged

Found by an internal tester of the fixes to storage. [T18's fix](bug-T18-a-bad-block-that-is-read.md) caused it.

**How it showed.** With one byte wrong in a block's results, `tx` said `not found up to height 89` of a payment saved at 36, and every search left that block out.

**Cause.** That fix has a damaged read return to a request. The index took any block that it could not load for one that was pruned, and still said that it had searched them all.

**Fix.** The index passes over a block only if it is below the oldest that the node holds. Any other fails the lookup or the search. A damaged block no longer panics in the index either, whose cache would have repeated the panic to its own goroutine.

**Test.** `TestABlockThatCannotBeReadFailsTheSearch` failed before.

**Cost.** None.
