# T40. A missing IAVL node or block panics, and is not mended (open)

**How it shows.** Found by an internal review of [T34](bug-T34-files-of-two-times.md)'s fix. If entries are gone from a database whose checksums all hold, the node panics where it needs one, at every start, with sound peers at hand.
That takes a tool that deletes entries, or a backup that was unpacked over a database and then opened by a program without T34's check.

**Cause.** LevelDB says only that the key is absent. IAVL or CometBFT then fails, beyond the wrapper that notices damage.

**What was tried.** T34 finds such a hole while it is still in the journals. Once it is in tables, the numbers of the writes no longer tell. To take any failure to load the state for damage was considered, and not built: a wrong binary fails in the same place, and would have sound data set aside.

**What to do.** Move the databases away, keep the sign state and `cs.wal`, and let the node fetch a state.

**Test.** `TestANodeThatLacksAPartOfItsTreeIsMended` is expected to fail. None shows the missing block.
