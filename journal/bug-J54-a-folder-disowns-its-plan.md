# J54. A folder of listings no longer matched the plan that was made from it

Found on 9 January, by reading [M98](bug-M98-powers-too-small-to-shed.md)'s partial fix.

**How it showed.** An earlier release drafted a plan from a folder. `propose check --list` with that folder then found a problem with every validator, and told voters not to vote for it. `doctor --list` has the same rule.

**Cause.** A folder now gives each listing a power of 1,000, where it gave 1, and powers were compared exactly.

**Fix.** A folder says only that the powers are equal, so it matches a plan in which they are. A roster that names powers is still compared exactly.

**Test.** The cases with `fromAFolder` among the doctor's rules. The one with powers of 1 failed before.

**Cost.** The check no longer draws the eye to powers of 1. The changelog says to amend such a list.
