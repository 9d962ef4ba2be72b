# T14. A stock store with a slash in its name was deleted

**How it showed.** The committed store `ibc/hooks` was dropped as an unfinished store `ibc`.

**Cause.** Names were read from keys up to the first slash, and keys that were not understood were ignored.

**Fix.** A store is dropped only if no committed store's name begins with its own, and every key in it is one that a first commit would write.

**Tests.** `TestACommittedStoreIsNeverDroppedWhateverItsName`, `TestTheHistoryOfARemovedStoreIsKeptWhateverItsName`.

**Cost.** A new store with such a name is not mended after a kill in its first commit, as on a stock node.
