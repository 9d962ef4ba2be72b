# B150. A proven value of the wrong length could crash a courier

Found by an internal review of 0.4.0, by reading, 10 January 2027.

**How it showed.** It was not run with liars. With one on each chain, a false provider's header can prove a next sequence of fewer than eight bytes, and reading that panics.

**Cause.** The proof was taken to vouch for the value's form.

**Fix.** The length is checked. The failure ends that pair's turn.

**Test.** `TestASequenceOfTheWrongLengthCausesNoPanic`.

**Cost.** None.
