# T5. With `db_dir` set, the application's files were sought in the wrong folder

**How it showed.** A stock node with that setting adopted the library, opened an empty state, and called its data damaged. `rollback` failed, and no snapshot was offered.

**Cause.** `db_dir` moves only CometBFT's databases, and the node took everything to be there.

**Fix.** Each entry has its real place. What is set aside or shelved stays on its own disk, and both disks are watched for room.

**Tests.** The three tests in `node/dbdir_test.go`, and `TestCometBFTsDatabasesStayUnderTheirDBDir`.

**Cost.** A node of version 0.1.0 that has its state under `db_dir` refuses to start until that is moved. The error says what to move.
