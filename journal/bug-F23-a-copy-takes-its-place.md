# F23. A copy can take a payment's place (open)

**How it showed.** This is what [F14's fix](bug-F14-padding.md) left, and an internal tester of that fix showed it on real nodes. A stranger with a path 150 ms shorter copied payments that were signed as amino JSON.
With one byte of padding the copy paid, under another hash. With 13 KB it ran out of gas, and the payer lost the fee and the sequence. A node that had restarted since then gave the original code 32. No original had a yes.

**Cause.** The SDK's signatures do not cover every byte, and an amino signature covers none. It is so on every chain of the SDK.

**What was tried.** A rule in the ante handler that an envelope be no longer than its own encoding. It did not reach a body, or a message within one. To reach those, the module would have to dictate how every wallet encodes, and would refuse honest ones that write out an empty field.
The mempools of our own nodes are no place for it either, since any stock node or proposer would take the copy.

**What is left to try.** The code 32 alone could go, if a node looked for the block that had used the sequence, and compared signatures. That needs an index by account and sequence.

**Test.** `TestAProposerCannotSpendAPaymentsFeeAndSequenceOnAPaddedCopy` is expected to fail. It is F14's first test, which that fix had replaced with a weaker one.
