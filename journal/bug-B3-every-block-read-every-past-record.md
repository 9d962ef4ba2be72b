# B3. Every block read every profile, resignation and conviction

**Found by** an internal review. It was listed as U30. The convictions turned up in [the survey](what-can-fail-a-block.md).

**How it showed.** A followed chain's operator can opt in with key after key, and leave a profile and a resignation for each. Whoever can bond one coin can add an offender. A block's reads grew with both, under every source.

**Cause.** Each use walked the whole record, and x/evidence's too, to find the few keys that concerned it.

**Fix.** `stored.Among` walks a record only while it is smaller than the keys asked for, and otherwise looks those up. Three indexes serve the questions that are not by key: the resignations that wait, the members whose former keys have signed twice, and the barred operators. The migration and each import build them, and copy x/evidence's offenders into the module's record.

**Weighed.** To prune old records would let a resigned or convicted key come back. To look every key up always costs a set of 180 that many reads where there are no records at all.

**Cost.** Three prefixes in the store. A query of a height before the upgrade has no indexes, so there a list's planned set can show a key that only x/evidence had convicted, or the heir of a convicted key.

**Test.** `TestPastOffendersAndResignationsAddNothingToABlock`. The two tests of 0.4.0's pending plan and overlap need the migration's indexes.
