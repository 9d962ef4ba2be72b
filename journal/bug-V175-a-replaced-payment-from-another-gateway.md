# V175. A replaced Ethereum payment came back from the gateway that first took it

**Found by** the internal test of the fixes for Ethereum and disks, 9 January (fixes9/1).

**How it showed.** On cosmos/evm v0.6, a wallet queued a payment at one gateway, and replaced it at another. The only validator's pool saw that. Once the replacement had become unaffordable, the old payment ran.

**Cause.** A queued payment is not gossiped there, so the first gateway never heard of the replacement. It passed on the old one when its nonce was next, and the validator remembered nothing of it.

**Fix.** The example's pool remembers the last 65,536 transactions that it has seen replaced, and refuses them.

**Test.** `TestAReplacedPaymentDoesNotComeBackFromTheGatewayThatFirstTookIt` failed before on v0.6, and passes on both versions. `make evm-test` has it. No internal test has tried this fix.

**Cost.** Up to about 8 MB, by estimate. A wallet that wants the old payment after all must sign it anew, as at another price.

**Left,** under [V147](bug-V147-a-replaced-payment-runs.md): a proposer that has restarted since, or has seen that many other replacements, no longer knows.
