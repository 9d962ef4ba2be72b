# G33. A set that was restored without `last_signatures.json` forked

**How it showed.** Found by an internal tester of G26's fix. Four validators were restored from copies, with a `config` from before their first signature, or with that file left out, as our own pages advised. They replaced a block that held a saved payment.

**Cause.** Only that file could tell that it was a copy. Without it, the sign state was believed.

**Fix.** `signing_lock.json` names its own time of birth too. A key with no backup, a signature in its sign state and a copy of that file counts as having forgotten. The pages now say to keep the current files if they have survived.

**Test.** `TestASetThatIsRestoredWithoutItsSignStateBackupsDoesNotSignTwice` signed twice before.

**What failed on the way.** A tester of the first fix forked a set again, whose copied `data` was put beside an old `config` that was no copy. So a backup that is behind the sign state now counts as none.
And that fix had a `config` which is laid out from a template need the override at every start. So only the lock file beside the sign state counts, if there is one. `TestItIsTheLockFileBesideTheSignStateThatTellsWhetherThatIsACopy` failed on each.

**Cost.** One more field. A home whose `config` cannot be written now counts towards the third in a stall when it is moved, as others did already. Where files have no times of birth this is not noticed, and stays a part of [K7](bug-K7-restored-whole.md).
