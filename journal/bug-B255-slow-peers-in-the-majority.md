# B255. Slow peers that were in the majority set a joiner's pace

**Found by** an internal review of [B250's fix](bug-B250-a-turn-too-short-for-slow-links.md), before any release had it.

**How it showed.** A joiner replayed 300 changesets of about 32 kB from six configured peers. Four gave 11 kB/s for each connection, and two had no limit. Whenever it went abreast, the replay took 94 to 109 s, in three runs. Before B250's fix it took 10 to 28 s.

**Cause.** The turn's clock stood while most of the later runs were on their way. Runs are dealt out evenly, so that was nearly always, and no slow peer was passed over.

**Fix.** The clock runs if another peer's run has been over four times as fast, in bytes a second. The same replay took 38 and 45 s. A link of 100 kB/s in all took 24 s with and without this, and 16 kB/s for each connection took 58 s against 54.

**Other options.** To go by which runs have ended would mistake small changesets for a fast peer.

**Cost.** Each slow peer still takes a turn, and the runs that are under way then are thrown away.

**Test.** `TestSlowPeersAreGivenUpIfAnotherIsFarFaster` failed before.
