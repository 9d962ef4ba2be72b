# G72. A kill early in the first start made the guard forget an upgrade's halt

Found by the internal test of upgrades, January 2027, as upgrades/7.

**How it showed.** A set waited five minutes at a `halt-height` under 0.2.0, and each new program was killed just after its handshake. All then said `long_absence`. The narrowing of [K7](bug-K7-restored-whole.md) made this.

**Cause.** The only sign of that halt was a block that was stored and not executed. The handshake executed it, and the guard noted the halt only at its first tick.

**Fix.** The note is written when the guard is made, before the handshake.

**Test.** A case of `TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther` failed before.

**Cost.** None.
