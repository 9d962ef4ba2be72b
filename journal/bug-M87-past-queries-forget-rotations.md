# M87. After the upgrade, queries of 0.2.0's heights forgot key rotations

**Found by** the internal test of the module's latest fixes, 9 January (chain5/3). The fix for K4-18 made it, and it was never released.

**How it showed.** `signers` at a past height gave a rotated key no name and no payee.

**Cause.** It read only the index that the migration writes, which earlier heights lack.

**Fix.** Where the index is empty, it is built in memory from the rotations.

**Test.** `TestAQueryOfAHeightOfVersion2KnowsItsRotations`. Two earlier forms of it passed without the fix, and were replaced.

**Cost.** A list with no rotations opens two more empty iterators for each reading.
