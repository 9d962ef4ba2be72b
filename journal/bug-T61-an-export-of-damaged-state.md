# T61. On stock IAVL, an export or a snapshot of damaged data lacked a part of the state, and said nothing

**How it showed.** Found by an internal tester. With one bit flipped in a table of a stopped node, `export` exited 0 in 35 of 80 tries with a genesis that lacked receipts, commitments or balances. `snapshots export` did the like in 14 of 30.

**Cause.** IAVL ends a list at a node that it cannot read. The node reads through a wrapper that does not return from damage, but the SDK's commands open the plain database.

**Fix.** A wrapper alone would not do: a daemon gives its own application to `snapshots` and `prune`, and a node that is missing ([T40](bug-T40-a-missing-node.md)) is no error of the database. So [T62](bug-T62-a-command-hid-a-damaged-journal.md)'s guard reads first.
Before either export it counts the keys of every tree at that height. Before `prune`, which deletes whatever it does not find in the next height, it reads the whole database. Before `snapshots dump` and `restore` it holds the chunks against their hashes.
Nothing has been written by then, so a refusal leaves no file. And wherever the database does pass through this library, a read that fails ends the command, which covers IAVL's index and a disk that fails only at the second reading.

**Tests.** `TestCommandsRefuseTheDamagedDataOfAStoppedNode` fails without the fix. `TestACommandReadsPastNoDamagedTable` has the checks by themselves.

**Cost.** On stock IAVL an export reads its height twice, and all of it even with `--modules-to-export`, so damage in one store refuses the export of another. `prune` first reads every height.
