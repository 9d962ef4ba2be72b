# K4-22. An update that lacks a live quorum is applied after `max_hold`, and stalls the chain

**Found by** the internal test of known bugs, January 2027 (known/K4-22).

**How it showed.** A newcomer bonded 40% with no node, and blocks stopped when the hold ran out.

**Cause.** `Rules.Hold` stops waiting, and only those who have a seat can be shed instead.

**Open:** not yet tried. `TestAnUpdateThatWouldStallTheChainStaysHeld` shows it.
