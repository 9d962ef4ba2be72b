# T113. A first start passed if the state and the block store were both on a missing disk

**Found by** the internal test of the fixes for Ethereum and disks, 9 January (fixes9/3).

**How it showed.** Both were mounts of one disk, and no start of this version had noted them. Without the disk the node gave up its sound `state.db`. With the disk back, every start exited.

**Cause.** T110's fix missed the blocks only if there was a state, and the state only if there were blocks.

**Fix.** An empty block store or `state.db` that no start has noted is also refused if the other of the two has data.

**Test.** `TestTwoEmptyFoldersDoNotExcuseEachOther` failed before.

**Cost.** Whoever empties one of those by hand before the first start must remove its folder too, as the error says.
