# C35. One padded proof had an innocent sender shunned for an hour

Found by an internal tester of [C29](bug-C29-a-forged-event.md)'s fix. One endpoint of two put 400 KB in the `key` of its proofs of absence. None of 24 expired transfers was refunded, and no risk was shown.

**Cause.** No verifier reads that field, and the proof was passed on as it came. So the timeout really was too dear at every endpoint, and its packet was real.

**Fix.** The field is set to the key that was asked for. By reading, all else in a proof is hashed, or is dropped when it is decoded. Of a header, a validator set is built anew from what its hash covers, and the signatures
beyond a quorum, which are not checked, can be no larger than true ones.

**Test.** `TestAProofIsPassedOnWithoutAnEndpointsPadding` failed before. It also pads the fields that are dropped.

**Cost.** None.
