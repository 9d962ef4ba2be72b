# N5. During a plan, a restart or a long halt costs a validator its seat, so one crash can then stall the chain

**Found by** the internal test of known bugs, January 2027 (known/N5, known/2).

**How it showed.** With three of four validators running, no block came.

**Cause.** The node gives notice at every clean stop, and silence goes by block times, which jump over a halt.

**Open:** not yet tried. `TestAHaltIsNoSilence` shows the halt.
