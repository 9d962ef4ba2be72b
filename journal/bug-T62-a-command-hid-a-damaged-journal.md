# T62. A command that opened a damaged journal wiped out the trace, and the node then answered wrongly

**How it showed.** Found by an internal tester. With one bit flipped in the journal of `application.db`, a start finds the damage. But after `export`, `rollback`, `snapshots export` or `convert-store` the node was ready, and listed none of 300 acknowledgements.

**Cause.** LevelDB drops the damaged part of a journal as it opens, and writes the rest as a table, with good checksums. Only `start` checked journals first.

**Fix.** The SDK's commands open the database before they call anything of ours, so `node.AddCommands` wraps the commands themselves, which it knows by name, whether the daemon adds them before or after.
Each locks the data, and makes the start's check of just the databases that it opens, so a damaged index stops no export. On damage it refuses, and leaves the journal for the node to find. A torn write is cut off, as at a start.
The check first tries LevelDB's own lock, or it would cut the write that a running stock node is making.

**Tests.** `TestCommandsRefuseTheDamagedDataOfAStoppedNode` fails without the fix, and has the torn write too. It caught a first attempt that wrapped a command twice, which then met its own lock.

**Cost.** These commands do nothing for a node with a damaged journal, even if it has the only copy. Another program, or a command of the chain's own under another name, still opens the data unchecked.
