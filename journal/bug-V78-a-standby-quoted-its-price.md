# V78. A standby quoted its own price as its validator's

Found by the internal test of the record, 9 January 2027 (record3/3). The fix of [V55](bug-V55-code-0-below-the-validators-price.md) had made it.

**How it showed.** Two of four validators had standbys that asked a fifth of their price. A payment at that price got code 0, and no block.

**Cause.** Any process with the key signed a quote, and the latest counted.

**Fix.** A process quotes only while its signing guard withholds nothing. It quotes again when it takes over from another.

**Test.** `TestOnlyTheProcessThatSignsForAKeyQuotesItsPrice` fails without either half. The script's payment now gets an error.

**Cost.** A restarted validator's new price is known only once it signs again.
