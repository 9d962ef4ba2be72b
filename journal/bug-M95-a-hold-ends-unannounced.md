# M95. A source did not hear of a seat that a hold gave back

**Found by** reading, in the internal test of the module's latest fixes, 9 January.

**How it showed.** A provider's validator was shed, and came back during a hold. The provider withdrew the held update. The chain's record went on naming the update from before the shedding.

**Cause.** A source was told of a set only in a block that changed it, and never during a hold. This hold ended on the set that was seated already.

**Fix.** It is also told when a hold ends.

**Test.** `TestAProviderHearsOfASeatThatAHoldGaveBack`.

**Cost.** None.
