# T6. A node gave up its state before another was to be had

**How it showed.** A node whose only peer had pruned its next block set its data aside, found no state, and started from genesis. A peer with the block came 20 s later, and was of no use.

**Cause.** Being left behind condemned the data at once, as damage does.

**Fix.** It now takes the path of a node that skips ahead, with its data in place. It gives that up only for verified changesets that reach the tip, a whole verified snapshot of a later height, or a later checkpoint ([T16](bug-T16-given-up-for-a-manifest.md)). After 15 s and eight attempts it goes back to following, and looks again 20 s later.
If it gave up its data for a snapshot that was then never imported, and no other is offered, it moves the data back. This is also the half of J3 in which a node gave up its data though its light client could not work.

**Tests.** `TestANodeKeepsItsStateUntilAnotherIsToBeHad`, `TestANodeTakesBackTheStateThatItGaveUpForASnapshot`.

**Cost.** Such a node restarts about every 35 s until a block or a state is on offer, and serves no blocks while it looks.

**Holes that an internal review found.** The data was not taken back if `[statesync]` was enabled, if the node was killed before it had moved the chunked store or just after it had moved it back, or if it had been given up for changesets.
A kill could also leave the note of its version beside data that was still in use. That version is now in the very mark that condemns the data. Making room for a checkpoint no longer deletes a state that was set aside.
See `TestSoundDataIsTakenBackWhereverTheNodeWasKilled`.

**What is left.** Damaged data is still set aside at once, and deleted only when the node is ready: see [T18](bug-T18-a-bad-block-that-is-read.md).
