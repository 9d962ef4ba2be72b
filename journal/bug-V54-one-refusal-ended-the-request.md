# V54. One refused transaction kept all later ones from being handed on

Found by the internal test of transactions, January 2027 (transactions/12).

**How it showed.** An account's second payment waited for a replacement of its first. Its holders were stopped beside a validator that did not list them. Another account's good payment, with code 0, was lost.

**Cause.** A stranger's request ended at its first refusal, to bound what junk costs. Requests go oldest first, so each retry ended at the same one.

**Fix.** The first refusal now ends only the checks. The rest is stored as `Unchecked`, and offered in the usual rounds. Each gets its receipt at the next request, once the mempool has admitted it. So a payment that waits for a top-up outlives a stop too.

**Test.** `TestOneRefusedTransactionKeepsNoOtherFromItsReceipt` and `TestNoCodeZeroIsLostInASeededModel` fail without it.

**Cost.** A stop takes its full 8 s if the only peers that stay do not list the node, and refuse something that it owes. A stranger can have junk stored, in a room of its own that is shared by address.

**Not built.** To go on past a few refusals: any wallet can leave one more than that.

**The script.** Once prices went only to configured peers, transactions/12 could get no code 0 in its stall, and so fails its set-up. A copy that first commits four payments, which shows the node the price, still shows the bug on the programs of d4857e1e, where its control passes. It does not show it with the fix, on the programs of a91d8a32. That was one run of each.
