# V55. Code 0 was given below the validators' price

**Closed after 0.3.0,** by [deleting the mechanism](code-0-means-committed.md). Code 0 now comes only with the block, so no price can undo it. `TestNoCodeZeroIsGivenBelowTheValidatorsPrice` shows that. What follows describes 0.3.0.

Found by the internal test of transactions, January 2027 (transactions/10).

**How it showed.** Two RPC nodes asked a tenth of what validators did. Each gave the other receipts, so a cheap payment got code 0. It was never committed, and blocked its account at both.

**Cause.** A receipt showed that a second disk had the bytes, and nothing about any block. Each validator's price is its own setting, which the chain does not show.

**Fix.** A receipt counts only if validators with over a third of the power are known to take the fee and the size, since every quorum has one of those. Otherwise the answer waits for the block. A validator of ours signs a quote, and a node passes that on only if it asks no more itself, so a quote that arrives has shown a way back. Of other validators, a node notes the cheapest of its own transactions that each has proposed, for each set of message types. Both count for 1,000 blocks.

**Test.** `TestNoCodeZeroIsLostInASeededModel` loses payments without the rule. `TestNoCodeZeroRestsOnAReceiptBelowTheValidatorsPrice` runs it on real nodes, and package `prices` has its own.

**Cost.** A new message, protocol 20, once in 250 blocks for each validator. Where no quotes come, as behind unmodified or dearer sentries or among validators of 0.2.0, answers take a block until a third of the power has proposed such a transaction. That begins anew at each restart, and in a stall such a node gives no code 0. A payment that is too cheap gets its error after a minute.

**Not built.** Blocks alone: a quiet chain shows no price, and one that lets relays through for nothing would show 0. Peers' unsigned prices: two RPC nodes that list only each other learn nothing, and a stranger's word could cause a loss. A quick refusal below the quotes: a chain with a fee market may ignore that setting.

**A regression.** Quotes first went to every peer, and a validator's own came first. `TestOnlyAConfiguredPeerLearnsThatANodeIsAValidators` failed. Like pulses, they now go only to configured peers. So a node with no configured path from a third of the power learns prices only from blocks.

## A rise after the code 0

Validators that then raised their price never took the payment. A dearer new set did the same to 154 of the old set's 199, and `may_leave` never came. An internal test of the first fix showed that, on 9 January 2027 (custody2/4).

**Fix.** A node offers what is `Owed` to its own mempool without its `minimum-gas-prices`, in rechecks too. That stage needs a configured peer's word, and a client's entry reaches it only at a price that validators were known to take. What blocks have passed over for 15 s and five blocks is copied to every peer, and so moves from each node to those that have configured it. Quotes go only to configured peers, so this is a quote's way back. It needed no new stage or message.
A block shows a price only if [a waiver is unlikely](bug-V79-a-waiver-taught-a-false-price.md). Otherwise one waiver would earn the next.

`may_leave` also waited for cheap payments that never had code 0. It now excuses what the node has not promised, and validators are not known to take, once a minute and 100 blocks have taken nothing that it waits for. With payments up to the handoff, the script saw it come 60 s after the last was committed. In another run, with a longer backlog, its wait ended when only one of the two had said so.

**Test.** `TestCodeZeroOutlivesARiseInTheValidatorsPrice`, on all three kinds of node, and `TestWhatIsTooCheapForTheNewSetAndHadNoCodeZeroKeepsNoValidator`. The model has two more endings, and fails if a price is ever waived for what had no code 0.

**Cost.** An operator's price no longer binds what its configured peers owe. A peer of 0.2.0 gives code 0 at its own price, so a cheap one should be upgraded or not configured. Such a payment takes 15 s for each dearer node on its way. Behind a backlog of over 15 s, each peer is sent up to 128 KB a second more, and stores it.

**Not built.** To waive the price for strangers, or to honour the old price for a while. Either would keep a rise from stopping spam.

**Still open.** A validator that is unmodified, or that no chain of configured peers joins to a holder, asks its price. The holder knew that only from blocks, unless the validator is new. To give no code 0 by blocks would leave most public nodes [too slow for Hermes](what-code-0-waits-for.md). An Ethereum transaction gets no waiver, since it is owed whatever its fee.
`TestCodeZeroOutlivesARiseInThePriceOfANodeThatHasNotConfiguredItsHolder` is marked.

## Why the rest stays open

**The holder cannot tell.** Take two runs that are the same until the receipt has come. In the second, the validators then restart with a higher price. The node has seen the same in both, so it gives code 0 before the block in both or in neither. Neither is `broadcast-waits-for = "block"`. After the code 0, nothing that it sends moves an unmodified validator, or an EVM's base fee.

**Nor can a validator of ours.** In one run a stranger gave code 0 before the rise, and brings the payment after it. In another the stranger signs the same bytes after the rise, and says that it owes them. Nothing in them shows when they were signed. So the validator takes both, and has no price, or neither.

**Built, and dropped.** The waiver was extended to what strangers say that they owe. The marked test then passed. But in the model a stranger's cheap payment, which had no code 0, went around the validator's price.

**Not covered.** Neither argument rules out waiving a configured validator's own `minimum-gas-prices` or `evm.min-tip` for an Ethereum transaction. That would need a new stage, and a way into cosmos/evm's pool. It was not tried.

**An internal reader accepted this only in part,** on 9 January: for unmodified validators and the base fee. It holds only while code 0 comes before the block, so it is a trade against relayers' speed.
Not built: waiving the price for Ethereum transactions in `offerAgain`, and a receipt signed by a validator as proof of age.
