# One machine for joining, skipping and repair

## The problem

Four files of package `node` decided how a node comes by its state, in 739 lines. A skip that failed called into joining, which called back to undo the skip. Two environment variables carried a running node's wishes across its restart.
Nothing listed the states, and the only tests were on real processes, at 10 to 150 s each.

## What was built

`statesync/machine.go` is one pure function from a stage, the facts on the disk and the last search's failure, to a list of effects and the next stage. A driver reads the facts afresh before each step, so a start after a kill is no special case.
It has a table of 25 cases, and eight invariants that are checked on all 122,880 combinations of its inputs, in 0.2 s.

Writing it down changed two things:

- A skip that had given up its data, could not take it back and found no state, went to genesis and then into a second search. Where the node must not replay, it exited on the way. It now goes straight to that search.
- The wish to skip was believed as it came. It is now a file, `data/intent.json`, which a kill can outlive, so the settings that allow a skip are checked again. It names the chain and the height, and is removed as it is read.

The other marks were not folded into that file, though that was the plan. `refuted.json` is evidence, which `export` reads without migrating. `refetched` is the operator's to delete. `skipping-from` lies in `state.db` so that it goes with a backup.
The mark of quarantine is renamed, in one step, to say that a state is installed.

## What was not built: staging

The aim was also to fetch into a staging folder and swap once, and so take 800 lines out. **That was not done, and the code grew:** the four files became 942 lines, and the whole of state sync, the data folder and recovery went from 11,038 to about 11,500, with the format mark and N8's fix.
A fetch still sets the old databases aside first, writes in their place, and ends with one rename.

Staging would remove the labels, the landmarks, the spare and taking back: about 480 lines of `datadir`, and their callers. It was worked through on paper, and these stand in its way:

- The chunked store is repaired and skipped where it lies, fetching only what differs. Staging needs a copy of it each time, 30 GB at the target, or a second path for a disk with no room, which is today's.
- The application opens `data/snapshots` and its extensions' folders by its own home, so a restore cannot be pointed elsewhere as a whole.
- With links and `db_dir`, the swap is a rename for each database, on several disks. An operator may restore a backup after a kill among those, which is what the labels are for.
- A home that 0.1.0 left in the middle of a skip still needs taking back, in a migration.

Sixteen recorded bugs concern moving or deleting this data, and their tests assert the present layout. A rewrite needs its own round of fault tests, so it was left whole and not begun.

## What went wrong on the way

The anchor was saved on a timer of a second, and a test that stopped a node just after its first blocks found none. It is now saved at the first commit, and at most once a second after that.
Two other tests failed once, with ten networks on four cores, and passed with one or three: a joiner lost ground and restarted, which resets the counter that the test reads; and a validator pruned a block before its stopped peer was back.
