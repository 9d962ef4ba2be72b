# F14. A proposer can void a payment by padding it

**Open, for proposers.**

**How it showed.** A copy of a payment with 93 KB in a repeated field used its sequence, paid its fee, and ran out of gas.

**Cause.** The SDK's decoder takes the last of a repeated field, and the signature does not cover the envelope. Anyone who sees a transaction can make such a copy.

**Fixed for others.** The mempool refuses an envelope that is longer than its own encoding, from clients and peers alike. `TestAStrangerCannotPutAPaddedCopyInAPaymentsPlace` shows it.
It costs one more reading of each envelope. It does not stop a copy of what was signed as amino JSON.

**What failed.** The same rule was tried in the ante handler, where it binds a proposer too. It stopped that copy. But a payment signed as amino JSON, with 13 KB in a repeated memo inside its body, then took effect under another hash,
and the original was dropped. Such a signature covers no bytes at all, so to close that the module would have to dictate how every wallet encodes a body, on every chain that adopts it. The rule was not kept.
[A yes that waits for the block](bug-F13-lying-peer.md) would make the promise true, though the payment would be voided all the same.

`TestAProposerCannotVoidAPaymentByPaddingIt` is marked as expected to fail.
