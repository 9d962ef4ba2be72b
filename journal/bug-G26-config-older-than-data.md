# G26. A set whose `config` was copied before its data forked when it was restored

Found by an internal tester of the signing guard. Four validators had `config` backed up, and `data` five blocks later. All were restored by copying, signed at once, and replaced a block that held a saved payment.

**Cause.** The guard [knew the backup for a copy](bug-K7-restored-whole.md), but dated the forgetting by that copy's last signature. That was too old to count at the height of the data.

**Fix.** A key whose backup is a copy counts as having forgotten at whatever height it finds the chain waiting, until a block is made after its start. It saves that height in `signing_lock.json` before it signs.
To go by the sign state as well would not do, since the key may have been idle when both were copied.
`TestASetWhoseConfigWasCopiedBeforeItsDataDoesNotSignTwice` and `TestAKeyRestoredFromAnOldCopyCountsAsHavingForgottenThoughItRestarts` fail without it.

**Cost.** A key that was long idle, and whose home was moved, counts towards the third in a stall too. `signing_lock.json` has a new field.
