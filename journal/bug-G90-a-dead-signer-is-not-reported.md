# G90. A dead remote signer was not reported

Found by the internal test of operators' tools, 9 January (operator5/5).

**How it showed.** A validator's signer was killed. It missed every block, and `/changeover_node` and the metrics gave no cause.

**Cause.** A failure was noted when the request returned, and CometBFT's client tries 50 times, for 3 s each. Meanwhile the status was the last one before it.

**Fix.** The status says `cannot_sign` once any request has waited for 5 s, and until the signer answers.

**Test.** `TestANodeWhoseSignerIsDeadSaysSoWhileItWaits`.
