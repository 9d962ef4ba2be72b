# T28. A node on stock IAVL could panic if it was stopped during a snapshot

One run of `stock-sentries.toml` failed its audit: `stock0` had panicked with `leveldb: closed` in the SDK's goroutine for snapshots. That node runs our start command, so the audit was right, and any scenario with `stock_nodes` could fail so now and then.

**Cause.** The SDK does not wait for that goroutine, which writes to the application's database when a snapshot ends, well or badly, and panics at an error. The node holds such a latecomer for good once it has closed its data,
but the application closed its database a moment before that. An internal review found the cause by reading, since the node's log was gone. Nothing is lost by the panic.

**Fix.** When the node stops, the application's database stays open until all are closed, as CometBFT's do.
`TestANodeThatIsStoppedDuringASnapshotDoesNotPanic` makes that write just after the application is closed. It panicked without the fix.
