# F14. A proposer could void a yes by padding the payment

**How it showed.** A copy of a payment with 93 KB in a repeated field used its sequence, paid its fee, and ran out of gas. The payment had had its yes.

**Cause.** The SDK's decoder takes the last of a repeated field, and the signature does not cover the envelope. Anyone who sees a transaction can make such a copy.

**Fix.** [A yes comes only with the block](bug-F13-lying-peer.md) that runs those very bytes, so nothing can void one, and 6.6 holds. The client whose transaction is displaced gets an error which says that a copy may have taken effect.
Sent again, it used to get code 32, on which a wallet pays twice. Each node now remembers the first signature of what recent blocks ran, and gives that error instead, as it does while the copy waits.
The mempool also refuses an envelope that is longer than its own encoding, from clients and peers alike.

**Tests.** `TestAProposerCannotVoidAYesByPaddingThePayment`, `TestAPaymentGetsNoCodeWhileItsCopyWaits`, which both failed without the memory of signatures, and `TestAStrangerCannotPutAPaddedCopyInAPaymentsPlace`.
The first replaces a test that wanted the payment itself to survive, which no node can ensure. An internal tester judged that weaker, so the old one is back, as [F23](bug-F23-a-copy-takes-its-place.md)'s marked test.

**Cost.** Two more readings of each envelope, and eight bytes for each of the last 150,000 to 300,000 transactions.

**What failed.** The rule about envelopes was tried in the ante handler, where it binds a proposer too. It stopped that copy. But a payment signed as amino JSON, with 13 KB in a repeated memo inside its body, then took effect under another hash,
and the original was dropped. Such a signature covers no bytes at all, so to close that the module would have to dictate how every wallet encodes a body, on every chain that adopts it. The rule was not kept.

**What remains is the SDK's, on every chain, and is open as [F23](bug-F23-a-copy-takes-its-place.md).** A proposer can still spend a payment's fee and sequence on a copy, or have it take effect under another hash, once. So can anyone who is quick, if it was signed as amino JSON.
A proposer that puts the original after the copy leaves a failure under the original's hash.
