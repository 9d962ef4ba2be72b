# T15. Three small flaws of healing

All three were found by reading. The first two cost nothing to fix.

**A restart ran whatever was at the program's path,** which might be the next version. If that file is no longer the running one, restarts and errands use `/proc/self/exe`. See `TestTheRunningProgramIsUsedThoughAnotherHasBeenInstalled`.

**A node that healed twice below one anchor lost its second block store,** since the folder of `history/` for that height was taken. It now takes the next free one. See `TestAShelfIsNeverWrittenOver`.

**`pruning = "default"` keeps 362,880 versions, and counted as keeping none,** so a node that fetched a state discarded them. Its former state now goes to `history/`, and stays until all of it is that old.
It still rejoins when it is left behind: to wait, as an archive does, would strand every node that has the SDK's default. A chunked store that is history is copied and then mended where it lies, where it used to be fetched whole.
See `TestTheSDKsDefaultPruningCountsAsKeepingHistory` and `TestANodeWithTheDefaultPruningRejoinsAndKeepsItsOldVersions`. The cost is room for two states, on such a node too.
