# T67. One bad bit, and an archive serves none of its blocks

Found by the internal test of the operator's tools, January 2027 (operator/10).

**How it showed.** After a repair for one bit in `blockstore.db`, a node that keeps every block served 0 of its first 60.

**Cause.** The shelf refused any database that had the mark of damage, though LevelDB checks each read by itself.

**Fix.** A marked LevelDB is opened read-only, and a bad read fails only its request. Results are served only if their journals are sound, since a skipped record may have replaced wrong ones. A block that is missing from a shelf is no answer.

**Tests.** `TestOneBadBlockCostsAnArchiveNoOthers`.

**Cost.** None. The blocks in the bad sector, and those that the repair skipped, are not fetched again. If the damage is in the record of the store's own heights, the shelf still cannot be opened, and its files are kept.
