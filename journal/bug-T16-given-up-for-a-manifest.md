# T16. The chunked store is given up for a checkpoint's manifest

**Open.** It is what is left of [T6](bug-T6-given-up-too-soon.md). A node that is left behind replaces its chunked store where it lies, from the moment that it has verified a later checkpoint's manifest.
If nobody then gives it the chunks, it has no state, and a peer that comes later with its next block is of no use. Its blocks are kept, and it recovers once any peer gives a state.

**Not tried.** Where there is room, the store could be copied to `set-aside/` first, and taken back as after a snapshot. The search would also have to end when a listed peer offers a checkpoint and never gives it.

**Test.** `TestANodeKeepsItsStateFromAPeerThatGivesAManifestAndNoChunks` is expected to fail.
