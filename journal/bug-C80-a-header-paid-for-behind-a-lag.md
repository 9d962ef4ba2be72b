# C80. An endpoint that lagged by seconds had a header paid for again

Found by the internal test of the fixes of links, 9 January 2027. It is what the fix of [C66](bug-C66-a-header-paid-for-again.md) had left.

**Cause.** That fix passed over a reading from before the last payment only if it was 30 s old, and another endpoint had shown a later one.

**Fix.** For a minute after a payment, nothing is paid on a reading that lacks it, and whose block is older than it. The minute bounds what a fast clock can delay.

**Test.** `TestASpareThatLagsALittleDoesNotHaveAHeaderPaidForAgain` counted three payments before.

**Cost.** If an endpoint falsely says that an update is in a block, the next try waits for an honest endpoint's next block or two.
