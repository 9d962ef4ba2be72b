# T42. Empty databases that an earlier version had left passed for a backup

**How it showed.** Found by an internal tester of [T32](bug-T32-a-restored-backup.md)'s fix. A node was upgraded while it waited for a peer or a backup. It moved its real data to `data/kept/`, and on stock IAVL started from genesis with no peer.

**Cause.** The earlier version had made an empty block store and `state.db`, with no label.

**Fix.** A block store that was never written is no backup. The empty databases go to `kept/`, and the node goes on waiting.

**Test.** `TestEmptyDatabasesAreNoBackup` fails without the fix.

**Cost.** None.
