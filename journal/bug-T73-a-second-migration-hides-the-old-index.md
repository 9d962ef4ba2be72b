# T73. A second migration hides the old index

Found by the internal test of restores, 9 January (restores/2).

**How it showed.** A pruned node's backup was restored to a new disk. Searches that its `tx_index.db` had answered were refused from then on.

**Cause.** The backup lacked `format.json`, so the home was migrated again. That filed the node's present blocks in the old index, which left a gap below them, and the node trusts that index only down to its first gap.

**Fix.** A rebuild stops at the index's own last block. The manual's backup includes `format.json`.

**Tests.** `TestARebuildLeavesNoGapInAnIndex`.

**Cost.** None.
