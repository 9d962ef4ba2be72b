# G71. An upgrade that halted at H stalled the new set

Found by the internal test of upgrades, January 2027, as upgrades/6.

**How it showed.** All nodes changed from 0.2.0 within seconds. The new set said `long_absence` at L+1. The narrowing of [K7](bug-K7-restored-whole.md) made this.

**Cause.** A home with no note of its presence was dated by its key's last vote, which was from before the key had left the set. And a halt excused only its own height and the next.

**Fix.** Such a home is dated by its last block too. A halt at H also excuses the new set's first height.

**Test.** Two cases of `TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther` failed before.

**Cost.** A snapshot of that halt passes for it at one more height.
