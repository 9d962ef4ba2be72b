# F23. A copy could burn a payment's fee

**How it showed.** This is what [F14's fix](bug-F14-padding.md) left, and an internal tester of that fix showed it on real nodes. A stranger with a path 150 ms shorter copied payments that were signed as amino JSON.
With one byte of padding the copy paid, under another hash. With 13 KB it ran out of gas, and the payer lost the fee and the sequence. A node that had restarted since then gave the original code 32. No original had a yes.

**Cause.** The SDK's signatures do not cover every byte, and an amino signature covers none. It is so on every chain of the SDK.

**What was tried.** A rule in the ante handler that an envelope be no longer than its own encoding. It did not reach a body, or a message within one. To reach those, the module would have to dictate how every wallet encodes, and would refuse honest ones that write out an empty field.
The mempools of our own nodes are no place for it either, since any stock node or proposer would take the copy.

**The code 32 is fixed.** Before a node of either kind gives a code to a transaction whose sequences are used, it finds the one that used the first, by the event `tx.acc_seq`, and compares signatures. For an unordered one it searches by `tx.signature`.
A copy gives the error that F14's fix brought. So does one that waits in a standard node's mempool, or an unordered one in a fast node's. If the node finds nothing that used the sequence, it gives [V25's error](bug-V25-sent-again-to-a-joiner.md).
`TestAPaymentGetsNoCodeBecauseOfItsCopy` on real nodes of both kinds, `TestAStandardNodeGivesNoCodeToAPaymentWhileItsCopyWaits` and `TestAnUnorderedPaymentGetsNoCodeWhileItsCopyWaits` failed before. No real node was run with unordered transactions on.

**What that costs.** Every refusal now reads the state, and one for a used sequence searches the index. A node whose `index-events` leaves out `tx.acc_seq` gives an error for every such sequence, where it gave code 32; one that leaves out `tx.signature` cannot see an unordered copy that has run.
A standard node remembers a signature's digest for each of the last 100,000 transactions that it admitted.

**What is open** is the copy itself. Both encodings are valid by the chain's rules, so no node can tell which came first, nor refuse a block for having either. A proposer that puts the original after the copy also leaves a true failure under the original's hash.

**Test.** `TestAProposerCannotSpendAPaymentsFeeAndSequenceOnAPaddedCopy` is expected to fail. It is F14's first test, which that fix had replaced with a weaker one.

**Fixed** by [a rule of the chain](rules-for-transactions.md): a block charges no gas for bytes that nobody signed, so a copy does what the original would. It still has another hash. `TestAStrangersPaddedCopyCannotBurnAFee` replaces the marked test, which wanted the copy to be refused.

## Two more ways to pad

[A review](internal-review-20-chain.md#the-limits) found both by reading, and each made a copy run out of gas in a test.

**Cause.** Amino JSON reads only the end of a type URL, and only the last member of a `oneof`. We counted all of the URL of an `Any` that nothing unpacks, and our decoder merged a repeated member.

**Fix.** The count takes the short form of both. **Tests.** `TestACopyWithALongerTypeURLCostsNoMoreGas` and `TestACopyThatRepeatsAMemberOfAOneofCostsNoMoreGas` fail without it. **Cost.** It changes the gas of such copies, and so belongs to consensus version 3.

**Still open.** A copy can add a public key that its original left out, for which the SDK's own decorator reads the account again. It can also differ in what amino JSON rewrites, such as white space in a contract's JSON, which the contract then pays to parse, or zeros before a decimal. Only the first was run.
No count of bytes reaches gas that the chain's own code uses. To refuse such forms would refuse honest wallets, and to leave the sequence unused after a failure for gas would let anyone run messages for nothing. `TestACopyThatAddsTheKeyCostsNoMoreGas` is marked.

**With `TxRules`,** which a chain may now choose, it happens only if the original omits its key, or has a decimal or a contract's JSON.
