# K4-15. A revoked key still uses up sequences

**Found by** [an internal review](internal-review-20-chain.md), by reading.

**How it shows.** A chain's ante handler refuses a key that its account has revoked. If a proposer takes the transaction, the account's sequence is used all the same.

**Cause.** `txrules` checks a failed transaction's signature by the SDK's rules, and not by the chain's.

**Open:** not yet tried. The application could supply that check, and the test would then have to as well.

**The marked test** is `TestAKeyThatTheAnteHandlerHasRevokedUsesUpNoSequence`.
