# T63. An export lacked confirmed blocks, or was of a state that the node knew to be wrong

**How it showed.** Found by an internal tester, who attacked the fix of [T61](bug-T61-an-export-of-damaged-state.md). With the end of the state's journal lost, on either store, `export` exited 0 with an older state: 100 receipts of 300.
The tester also read that neither export heeded the marks of a node that had condemned its data, or had been refuted.

**Cause.** The guard borrowed the checks of a start. But a start goes on to replay what the state lacks, and to replace a state that is marked. An export does neither.

**Fix.** Without `--height`, `export` refuses a state that is below CometBFT's, or more than one block below the block store. `snapshots export` does not, since an old snapshot loses nothing.
Both refuse condemned data at any height, also once the databases are set aside and only the chunked store is left. Both refuse the height that was refuted, and no other, so a rollback or a lower `--height` still serves.

**What failed on the way.** A tester saw, by reading, that a node that was killed while it skipped ahead could export changes that it had not yet verified. Both exports now refuse until a start has undone that skip.

**Test.** `TestNoStateIsExportedThatIsBehindCondemnedOrRefuted` fails without the fix, on both stores.

**Cost.** Without `--height`, an export opens the store twice, and `export` also refuses on a damaged journal of `state.db` or `blockstore.db`, and after an older snapshot was restored beneath newer blocks.
A backup that was put in place of condemned data needs one start before it can be exported.

**What it cannot tell.** One last block that is stored, and that neither the state nor CometBFT has as executed, passes: a halt, an upgrade and a rollback leave just that. So does a whole home that is an old backup.
