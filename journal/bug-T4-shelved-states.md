# T4. Old states were deleted when the block store was lost

**How it showed.** With `pruning = "nothing"` and no `blockstore.db`, the node joined again, and then deleted the former state.

**Cause.** A folder of `history/` counted as empty if it had no blocks.

**Fix.** It is empty only if it surely has no version of the state either.

**Tests.** `TestAnArchiveOfOldVersionsIsKeptWhenTheBlockStoreIsLost`.

**Cost.** A state that cannot be opened is kept.
