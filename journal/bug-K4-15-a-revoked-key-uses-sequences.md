# K4-15. A revoked key still uses up sequences

**Found by** [an internal review](internal-review-20-chain.md), by reading.

**How it shows.** A chain's ante handler refuses a key that its account has revoked. If a proposer takes the transaction, the account's sequence is used all the same.

**Cause.** `txrules` checks a failed transaction's signature by the SDK's rules, and not by the chain's.

**Fix.** A transaction that the chain's handler fails as `ErrUnauthorized` or `ErrInvalidPubKey` keeps its sequence. That alone is not enough, since the key's holder can make the fee fail first. Only the chain knows what it has revoked, so such a chain gives the wiring `KeyRevoked`, which is asked before any sequence is used.

**Test.** `TestAKeyThatTheAnteHandlerHasRevokedUsesUpNoSequence` fails without it, in both ways.

**Cost.** It belongs to consensus version 3. A handler that uses those two errors for something else leaves those failures open, as [V26](bug-V26-revived-by-a-stock-node.md) says.

**Not built.** To run the chain's handler again with the fee hidden. A chain with a fee market fails that too, before it comes to the key.

## Refunded padding

The same review noted that a chain which refunds unused gas refunds padding too. That is [F23's rule](rules-for-transactions.md) at work. A block cannot tell a signer's padding from a stranger's, so to charge the one is to let the other spend a payer's refund. The module's README says how a chain can choose that instead.
