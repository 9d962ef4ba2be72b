# G57. A node kept a false warrant, and its peers dropped it as a forger

Found by the internal test of users' setups, January 2027, as user/2.

**How it showed.** Three nodes shared a signer that answers a second proposal at one position with the first one's signature. Two saved false warrants, and an honest peer dropped them 43 and 67 times in half a minute.

**Cause.** Nothing verified what a signer returned, and all grants of one height have one position.

**Fix.** `signer/remote.go` verifies each signature against the request, a vote extension's too. A false one is a refusal, so the node asks again at a later height. A listing was verified already.

**Test.** `TestAFalseSignatureIsARefusal` fails without it.

**Cost.** One more verification for each remote signature, and two for a precommit.
