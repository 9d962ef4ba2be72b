# T6. A node gave up its state before another was to be had

**How it showed.** A node whose only peer had pruned its next block set its data aside, found no state, and started from genesis. A peer with the block came 20 s later, and was of no use.

**Cause.** Being left behind condemned the data at once, as damage does.

**Fix.** It now takes the path of a node that skips ahead, with its data in place. It gives that up only for verified changesets that reach the tip, a whole verified snapshot of a later height, or the verified manifest of a later checkpoint. After 15 s and eight attempts it goes back to following, and looks again 20 s later.
If it gave up its data for a snapshot that was then never imported, and no other is offered, it moves the data back. This is also the half of J3 in which a node gave up its data though its light client could not work.

**Tests.** `TestANodeKeepsItsStateUntilAnotherIsToBeHad`, `TestANodeTakesBackTheStateThatItGaveUpForASnapshot`.

**Cost.** Such a node restarts about every 35 s until a block or a state is on offer, and serves no blocks while it looks.

**What is left.** [T16](bug-T16-given-up-for-a-manifest.md). Damaged data is still set aside at once, and deleted only when the node is ready.
