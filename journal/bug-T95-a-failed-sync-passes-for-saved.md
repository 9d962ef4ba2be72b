# T95. After a failed sync, a restart took the page cache for the disk

Found by [an internal review](internal-review-25.md#leads), by reading.

**How it showed.** In a model of the disk, a commit's sync failed, the store was opened again, and one more block was committed. After a loss of power the store was damaged, and that block was lost.

**Cause.** Linux marks the pages of a failed sync as clean, and goes on showing them. The next start read the record and synced the file, which wrote nothing.

**Fix.** The chunked store writes its log's last record again as it opens, and the node does so with the whole head of the consensus log. LevelDB copies its journal to a table as it opens, `accepted-txs` is written anew by each process, and no checkpoint names chunks whose sync failed.

**Test.** `TestACommitWhoseSyncFailedIsSavedByTheNextStart` failed before. The consensus log's part has no test, and neither was run on a real failing disk.

**Cost.** A start writes one changeset, and about 10 MB at most of the consensus log.
