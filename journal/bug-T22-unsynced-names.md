# T22. Files were synced, and their names were not

Found by a developer who was mending the other bugs of storage.

**How it showed.** By reading every creation, renaming and removal, since the test that loses power takes those to be durable at once. Its disk now also notes the syncs of folders. A vote was sent while
the new sign state, the consensus log, `last_signatures.json` and `last_commit.bin` had names that no sync had covered. Five of the LevelDBs relied on such tables, and three on such journals.
The same was read in the folder of prevoted blocks, the warrant, the removal of an override's order, the anchor, `hearsay.json` (which had to reach the disk before the genesis file that it doubts), `upgrade-info.json`, the settings that `join` and `convert-store` write, and a courier's spending.
No loss was seen: ext4 commits all names with any later sync, but nothing promises that.

**Cause.** CometBFT's `WriteFileAtomic` does not sync the folder. Nor does its consensus log, and goleveldb does only with its manifest.

**Fix.** Package `durable` writes all such files. A signature is held until the folders of the sign state and of the log are synced, and a LevelDB syncs its folder for each new file.
The chunked store, the pending transactions, the lock's files, the copy of the held block and the moves of healing were found sound.

**Test.** `TestWhatIsSyncedHasItsNameSyncedToo` failed before. It does not reach the files that were only read, which share the one function.

**Cost.** One more sync for each signature, and for each file of a LevelDB. It was not timed.
