# V90. Payments in one of ethers' batches timed out

Found by the internal test of other chains and their clients, 9 January 2027 (clients/2).

**How it showed.** On cosmos/evm v0.6, twelve wallets paid at once through one provider. Seven got `request timed out` after 30 s, and one of those was committed.

**Cause.** go-ethereum's server runs a batch one call at a time, within one timeout. Each call was a broadcast, which waits for a block if the front end cannot trace the nonce.

**Fix.** The example's client offers the transaction and calls `Keep`, if a block has taken one of its own at no higher a tip in the last ten minutes. Otherwise it broadcasts as before, and so learns that.

**Test.** `TestPaymentsInARowDoNotEachWaitForABlock`, on real nodes.

**Cost.** A hash on v0.6 now mostly rests on two disks, as on v0.7. The first payment in ten minutes still takes a block, as does each with a lower tip than any before. So a batch whose tips fall from call to call can still time out, and so can one for which `Keep` gets no receipt.

**On the way.** Under load, a node that was starting or stopping then said `tx already in mempool`, which the SDK's client made of `Keep`'s error. That now says `catching up`.

**Not built.** To call `Keep` for every payment. It does not know `evm.min-tip` ([V94](bug-V94-a-nonce-ahead-and-an-unknown-price.md)), so v0.6 would have begun to give hashes for what no validator proposes.
