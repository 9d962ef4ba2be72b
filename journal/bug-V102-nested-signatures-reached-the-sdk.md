# V102. The SDK was left to read a deeply nested signature

**Found by** [an internal review](internal-review-24.md#leads), by reading. It is what [M18's fix](bug-M18-nested-junk.md) left.

**How it showed.** A transaction of 220 kB that needs no key took 419 MB of allocations, for one check and one block.

**Cause.** Only our own readings stopped at 16 levels. If a transaction had gas, the chain's ante handler read them all.

**Fix.** The wiring refuses it before that handler, in checks, simulations and blocks.

**Test.** `TestTheSDKIsNotLeftToReadADeeplyNestedSignature` fails without it.

**Cost.** Such a transaction fails with another code and no gas, so this belongs to consensus version 3.
