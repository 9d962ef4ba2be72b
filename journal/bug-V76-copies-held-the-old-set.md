# V76. One payment that waited for a replacement kept the whole old set from leaving

Found by an internal test of these fixes, 9 January 2027 (custody2/3). The fix of [V58](bug-V58-lost-with-the-old-set.md) had widened it from two nodes to all.

**How it showed.** A minute after a handoff, `may_leave` was false on every old validator, with empty mempools.

**Cause.** They had copies of a payment whose predecessor had expired. `may_leave` excused only the application's refusals, and a gap is the pool's own.

**Fix.** Any refusal that has lasted 2 s is excused. The entry stays on disk, and is handed on as before.

**Test.** `TestWhatWaitsForAReplacementKeepsNoValidatorFromLeaving` failed before.
