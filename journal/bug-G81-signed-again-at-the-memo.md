# G81. A key signed again where the machine's memory said that it had

Found by the second internal test of the fixes to signing, 9 January (signing3/2).

**How it showed.** A validator with 25% prevoted at 17/0, and only a peer that was then paused saw it. Its disk was rolled back, with no reboot. It prevoted for nothing at 17/0, and was tombstoned.

**Cause.** The guard read 17/0/2 in its memo, concluded that the home was old, and dropped the position. Under a third had lost its sign state, so the key was cleared above what peers could show.

**Fix.** The memo's position counts as one that a peer has shown, so the same rule refuses it, and the override starts above it. It is saved in `signing_presence.json`, to outlast a reboot. A memo never goes back.
If no peer has that prevote, the key precommits for nothing, so that the round can end.

**Tests.** `TestAKeySignsOnlyAboveItsMemo`, `TestAProcessThatComesBackToALaterMemoSignsNothing`, and the kind `unseen` of [the model](signing-model.md).

**What it showed.** Four tests of copied homes then failed, since the memo was stopping those homes before the files' times of birth could. The guard's networks in tests now have no memo.

**Cost.** A node whose memo is at a later height says `catching_up`, and offers no override. To go back on purpose, as on a test chain, its operator deletes `signing_presence.json`.
That is also the only way out if the chain needs a precommit of the key's that reached nobody: [G86](bug-G86-a-precommit-only-the-memo-knows.md).
