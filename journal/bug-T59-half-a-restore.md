# T59. On stock IAVL, a `snapshots restore` that was killed left a node that could not start

Suspected by an internal review, and then shown by the test.

**How it showed.** The restore had written stores, and not yet its height. The node took itself for empty, ran genesis on top of those stores, and panicked.

**Cause.** With no height noted, a start dropped only stores that held nothing but the first block, lest it delete a whole history whose note was lost.

**Fix.** Such a history has the records of its commits, and the SDK writes the first of those together with the note. If there is neither, a start deletes every store, and goes on as with an empty `application.db`: it replays its blocks, or fetches a state.
It deletes in parts, since half a state's keys may not fit in memory.

**Tests.** `TestNothingIsLeftOfARestoreThatWasCutShort`, which kills after each write, and `TestANodeOnStockIAVLStartsAfterARestoreThatWasCutShort` failed before.

**Cost.** That start takes as long as the deletion. The command itself is still the SDK's: to run it again, first remove `application.db`. A node that has pruned its first blocks can only fetch a state, as before: a tester saw it set its snapshot aside with the rest, so the command must come before any start.
