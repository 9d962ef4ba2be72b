# J5. `join` believed the RPC server's genesis file

**How it showed.** With a first height just below the tip, a node became ready with no history. With a genesis time in 2200, it slept for ever.

**Cause.** Nothing but the chain's id was checked, and once the file was in the home, nothing told it from one that the operator had put there.

**Fix.** `join` refuses a file whose time is yet to come, and notes the hash of the one that it takes in `config/hearsay.json`. While the file has that hash, the node never starts from it, and takes the first height to be 1.
That can only make it fetch more history, and claim less. The archive stops at the block that has no parent, which proves itself the first.

**Tests.** `TestAFalseFirstHeightFromAnRPCServerHidesNoHistory`, `TestAFalseGenesisTimeFromAnRPCServerDoesNotStopAJoiner`.

**Cost.** A new file. By reading: if a chain was restarted from an export that names earlier handoffs, and its first block has left the window, such a node waits for those handoffs' headers until it is given `archive-since` or the note is deleted.
The node's `genesis` route handed the file on as it came, until [J43](bug-J43-a-liars-genesis-handed-on.md). Homes that were made before have no note.
