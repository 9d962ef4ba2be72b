# T15. Three small flaws of healing

All three were found by reading. Two are fixed, at no cost.

**A restart ran whatever was at the program's path,** which might be the next version. If that file is no longer the running one, restarts and errands use `/proc/self/exe`. See `TestTheRunningProgramIsUsedThoughAnotherHasBeenInstalled`.

**A node that healed twice below one anchor lost its second block store,** since the folder of `history/` for that height was taken. It now takes the next free one. See `TestAShelfIsNeverWrittenOver`.

**Open: `pruning = "default"` keeps 362,880 versions, and counts as keeping none.** To count it would have every node with the SDK's default wait for ever once its peers have pruned its next block, which is the worse fault. It was not changed.
`TestTheSDKsDefaultPruningCountsAsKeepingHistory` is expected to fail.
