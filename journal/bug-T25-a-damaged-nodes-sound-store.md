# T25. A damaged node gave up its sound store for a checkpoint's manifest

**How it showed.** In an internal review of [T16](bug-T16-given-up-for-a-manifest.md). A node had lost its block store, and kept few versions. It began to replace its chunked store where it lay, its peer gave no chunks, and no copy of its state was left.

**Cause.** The store was copied only if the node could go back to it by itself, or if it was history.

**Fix.** It is copied in every repair, provided that room is left for a whole new state. Without that room it is mended where it lies as before, and the log says so.

**Test.** `TestADamagedNodeKeepsItsStateFromAPeerThatGivesAManifestAndNoChunks` failed before.

**Cost.** Each repair on the chunked store first copies it, which was not timed on a large state.
