# M31. A key that signed twice in its early seat went unpunished

**Found by** the internal test of sources, January 2027 (sources/6).

**How it showed.** It kept its whole seat on the list.

**Cause.** The offence went to the source of L, which had never heard of the key.

**Fix.** The module itself convicts any offender that had an early seat's power of 1, whatever the source does.

**Test.** `TestAKeyThatSignsTwiceInItsEarlySeatIsStruckOff`.
