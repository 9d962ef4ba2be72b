# V36. With IAVL's index on, a query of one height could get the next block's values

Found by an internal tester of V32's and V33's fixes.

**How it showed.** On stock IAVL with the SDK's default, `iavl-disable-fastnode = false`, gRPC and REST gave balances of block h+1 as those of h. Under load that was 80 to 200 answers in 25 s, on both kinds of node.

**Cause.** The index has no versions. IAVL reads it for whichever version it holds to be the latest, and a commit writes the index first and moves that mark last. gRPC's queries take no lock against a commit.

**Fix.** The node runs with the index off, whatever the settings say. A lock would have let any client hold up a block.

An index that a stock binary has left stays on disk, and that binary makes it again when it finds it to be of another height. Two commands could have fooled it. `rollback` can bring another state to the same height, so it deletes the index's note. `export --height` makes an index of a past height and notes it as the latest, so that note is not written. Overriding the setting there was tried first, but an exporter seldom hands its options to BaseApp.

**Test.** `TestIAVLsIndexIsOffWhateverTheSettingsSay` failed before. `TestAnIndexOfAPastHeightIsNotTakenForTheLatest` is for an exporter that has the index on.

**Cost.** Reads of the latest state walk the tree, which was not timed for queries. A return to a stock binary with the index on builds it once. An exporter that leaves it on builds it each time, and logs that, so larkspur's turns it off. An application that did not take this setting from its options kept the index, until [V38](bug-V38-an-application-that-never-asked.md).
