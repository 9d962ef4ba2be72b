# G50. `/changeover_node` did not answer while a remote signer was away

Found by an internal tester.

**How it showed.** While a validator's remote signer was down, the route hung, so `status` and the doctor could take the node itself for down.

**Cause.** The guard holds its lock while it asks the signer, which it must, and the route took that lock.

**Fix.** If the lock is held, the route gives what the guard said at its last tick.

**Tests.** `TestTheStatusIsGivenWhileTheSignerIsAway` failed before.

**Cost.** `signing` is as old as the signer's silence. Nothing that decides a signature has changed.
