# F22. A stranger's copy of a multisig's payment got the original a final code

**How it showed.** Found by an internal tester of [F14's fix](bug-F14-padding.md). A stranger read a multisig's payment from a mempool, spelt one length in its list of signatures otherwise, and sent that to a validator. The copy paid, and the original got code 32, on which a wallet pays again.

**Cause.** A copy was known by the first signer's signature. A multisig's is a list, which no signature covers.

**Fix.** It is known by the signatures within that list, of which a copy's first must be one.

**Test.** `TestAMultisigsPaymentGetsNoCodeBecauseOfItsCopy` failed before.

**Cost.** None to speak of. The copy can still be made: that is [F23](bug-F23-a-copy-takes-its-place.md).
