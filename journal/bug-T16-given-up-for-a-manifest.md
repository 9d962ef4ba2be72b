# T16. The chunked store was given up for a checkpoint's manifest

**How it showed.** A node that was left behind set its blocks aside, and began to replace its store where it lay, once it had verified a later checkpoint's manifest. Its peer never gave the chunks, and it had no state.

**Cause.** An import unmakes the store that it is built on, and nothing else was kept.

**Fix.** The store is copied first, and the import is then part of a skip like any other: the blocks stay in place until the light client has vouched for a state near the tip. A failure or a kill puts the copy back.
The search ends after 15 s and eight attempts in which no more of a checkpoint came.

**Tests.** `TestANodeKeepsItsStateFromAPeerThatGivesAManifestAndNoChunks`.

**Cost.** Such a node needs room for two states. Without it, it says so, and waits for a peer that has its next block. The copy was not timed on a large state. A kill during the download loses what had come.
