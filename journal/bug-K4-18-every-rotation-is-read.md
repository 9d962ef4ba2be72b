# K4-18. Every key rotation was read in every block

**Found by** the twenty-second internal review, by reading.

**How it showed.** A third of a list could each add a record a day to every block's work, for good.

**Cause.** A member's newest key was found by walking all rotations.

**Fix.** Two indexes give a key's first key, and that one's last rotation. A block reads one record for each member that has ever rotated. The migration and an import build them.

**Test.** `TestABlockReadsNoMoreForEachRotationOfAMember` and `TestTheRotationsOfVersion2HoldAfterTheUpgrade`.

**Cost.** Two new prefixes in the store.

Leases are still never removed. No block walks them, there is one for each key that the chain has seated or awaited, and a twin of that key may still run.
