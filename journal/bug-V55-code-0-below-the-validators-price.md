# V55. Code 0 was given below the validators' price

Found by the internal test of transactions, January 2027 (transactions/10).

**How it showed.** Two RPC nodes asked a tenth of what validators did. Each gave the other receipts, so a cheap payment got code 0. It was never committed, and blocked its account at both.

**Cause.** A receipt showed that a second disk had the bytes, and nothing about any block. Each validator's price is its own setting, which the chain does not show.

**Fix.** A receipt counts only if validators with over a third of the power are known to take the fee and the size, since every quorum has one of those. Otherwise the answer waits for the block. A validator of ours signs a quote, and a node passes that on only if it asks no more itself, so a quote that arrives has shown a way back. Of other validators, a node notes the cheapest of its own transactions that each has proposed, for each set of message types. Both count for 1,000 blocks.

**Test.** `TestNoCodeZeroIsLostInASeededModel` loses payments without the rule. `TestNoCodeZeroRestsOnAReceiptBelowTheValidatorsPrice` runs it on real nodes, and package `prices` has its own.

**Cost.** A new message, protocol 20, once in 250 blocks for each validator. Where no quotes come, as behind unmodified or dearer sentries or among validators of 0.2.0, answers take a block until a third of the power has proposed such a transaction. That begins anew at each restart, and in a stall such a node gives no code 0. A payment that is too cheap gets its error after a minute.

**Not built.** Blocks alone: a quiet chain shows no price, and one that lets relays through for nothing would show 0. Peers' unsigned prices: two RPC nodes that list only each other learn nothing, and a stranger's word could cause a loss. A quick refusal below the quotes: a chain with a fee market may ignore that setting.

**Still open.** Validators that raise their price after a code 0 never take that payment. A new set that asks more does the same to the old set's backlog, and `may_leave` then never comes, as an internal test of these fixes, 9 January 2027 showed (custody2/4). See also [V75](bug-V75-a-price-with-no-way.md). No holder can make them, short of a path around their own setting. `TestCodeZeroOutlivesARiseInTheValidatorsPrice` is marked.

**A regression.** Quotes first went to every peer, and a validator's own came first. `TestOnlyAConfiguredPeerLearnsThatANodeIsAValidators` failed. Like pulses, they now go only to configured peers. So a node with no configured path from a third of the power learns prices only from blocks.
