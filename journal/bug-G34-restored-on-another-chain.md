# G34. A home that had once been moved held up a later chain

**How it showed.** Found by an internal tester of G26's fix, which made it. Two of four validators had moved their homes. When the chain later began again under another id, from height 1, it made no block without the override.

**Cause.** The height of a restore was a bare number, of no chain and no key.

**Fix.** It counts only if the signature that was saved with it verifies for this chain and this key.

**Test.** `TestAKeyThatWasRestoredOnOneChainHasForgottenNothingOnAnother` failed before.

**Cost.** None.
