# J2. One answer from an RPC server ended a running validator

**How it showed.** A server gave a commit whose block hash had one byte, or whose header was `null`, or whose vote was dated in the year 0. The node, `join` or the courier that had asked panicked.

**Cause.** CometBFT checks such things as it reads protobuf, and not as it reads JSON. Its client also reads an answer of any length, for any time.

**Fix.** [`internal/admit`](../internal/admit) makes the clients of the node, `join` and `ibcclient`. Its transport reads an answer up to a size that fits the method, for at most a minute, and
`Answer` refuses a header, commit, block or validator that protobuf would refuse. The check is in the transport so that no caller can forget it. A panic in the work on an answer counts as that server's failure.

**Tests.** `TestAnRPCServerCannotCrashARunningValidator`, `TestACommitWithAMalformedBlockIDIsAnErrorAndNoPanic`, `TestAnRPCServerCannotCrashTheNodeWithACommitThatHasNoHeader`, and in `admit` two more and `FuzzAnswer`.

**Cost.** Headers, commits, blocks and validators are decoded twice. That was not measured. An answer that holds transactions or events may still have 128 MB, and at first any number of values ([J22](bug-J22-countless-empty-results.md)).
