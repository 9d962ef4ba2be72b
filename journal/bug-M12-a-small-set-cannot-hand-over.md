# M12. The gate stays shut if the first proposers are absent and the old set's power is under 100

**Found by** the internal test of known bugs, January 2027 (known/M12).

**How it showed.** With 11 of 16 running, no handoff came.

**Cause.** Early seats have a power of 1 each, and a hundredth of the old power together.

**Open:** not yet tried. `TestAnOldSetOfLittlePowerHandsOverThoughTheFirstProposersAreAbsent` shows it.
