# G67. A set that was away for five minutes needs the override

Found by the internal test of the fixes to signing, 9 January (signing2/2).

**How it shows.** Three of four new validators were down for 305 s at L. All came back, and the chain stayed stalled with `long_absence`. 0.2.0 resumed in 4 s. That breaks promise 4, and check 4.7.

**Cause.** It is the price of narrowing [K7](bug-K7-restored-whole.md): such a set looks like one restored from snapshots, and a fork is worse than a stall.

**Open.** No fix has been tried yet. `TestASetThatWasLongAwayResumesOnceAllOfItIsBack` is marked. One to try is to resume when all of the power is present. A fork would then take over two-thirds restored.
