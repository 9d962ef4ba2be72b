# What a node deletes

**The rule.** A node deletes only what its operator's settings name, or what it has shown that it can get again. On 9 January we listed each call in `node/`, `internal/` and `store/` that removes, truncates, renames or rewrites a file, and sorted them. The repair's calls were read in full, and the rest only at the call. Deletions of keys within a database are not in this list.

| Where | What goes | Why it may |
|---|---|---|
| `datadir.DropSetAside` | The former state, snapshots, evidence pool and a damaged archive | The node is `ready` on a verified replacement. Blocks and results are on the shelf by then, and so is the state if `pruning` keeps over 1,000 versions. |
| The same, and `datadir.drop` | An index | **It may not:** [T66](bug-T66-a-repair-deletes-the-index.md) |
| `datadir.setAside`, `TakeBack` | An unfinished replacement | It has this repair's label, and the first copy is kept. A folder that could not be listed passed for an empty one: [T64](bug-T64-a-failed-read-prunes-live-state.md). |
| `datadir.RestoreSpare`, `SetSpareAside` | A store, or its copy | The other has the same label, or an earlier copy is kept. |
| `history.Shelf.Prune` | A shelf | `min-retain-blocks` and `pruning` no longer cover it, or the node has replayed it. |
| `datadir.mendJournals`, `tree/log.go` | The torn end of a log | It was never synced. |
| `datadir.mendConsensusLog` | Records that cannot be read | Every other is kept. |
| `tree/folder.go`, `tree/chunks.go` | Old checkpoints, logs and free space | `pruning` |
| `node/config.go` | Empty settings | **Only in a home with no data:** [T68](bug-T68-empty-settings-prune-an-archive.md) |
| `configfile.Set`, from `join` | Settings, for the flags' values | The operator ran `join`. **A restart may not:** [T69](bug-T69-a-restart-loses-settings-and-keys.md) |
| `fast/wal.go` | Old files of the consensus log | They are of decided heights. |
| `lastblock/word.go` | The copy of L | The block store has it. `rollback --hard` then removed the only one: [H4](bug-H4-a-rollback-destroys-L.md). |
| `signer/prevoted.go` | Copies of blocks that the key voted for | Those heights are decided. |
| `mempool/txfile.go` | The log of accepted transactions | It is replaced by one with all that is still owed. |
| `application/snapshots.go`, `wasmfiles` | A bad snapshot, a compiled contract | Each is made again from the state, or from its code. |
| `statesync/join`, `extension`, `appstore`, `check.go` | Downloads and scratch folders | The same process made them. |
| `statesync`, `datadir` | The node's own marks | Each has served its turn. |
