# V94. A nonce that is ahead, where the validators' price is unknown

**Gone after 0.3.0,** with the quotes of prices: [every hash waits for its block](an-ethereum-hash-waits-for-its-block.md).

Found by the internal test of other chains and their clients, 9 January 2027 (clients/6).

**How it showed.** Two RPC nodes configured a validator that did not configure them. Nonce 1, sent before 0, got `request timed out` after 30 s, and was committed later.

**Cause.** Since [V55](bug-V55-code-0-below-the-validators-price.md), `Keep` takes a receipt only at a price that validators are known to take. Such a node has no quotes, and blocks had taken nothing of its own. So it waited for a block, which could not come before the client's next call.

**Fix.** In part. If the price is not known to do, and the application has refused the transaction for 2 s, `Keep` returns an error that says so, and that the transaction is kept.

**Test.** `TestKeepDoesNotWaitForABlockThatCannotCome`.

**Not built.** To let the receipt do for a nonce that is ahead. That is a hash below the validators' price again: with no quote and no Ethereum transaction in any block, a node sees the same whatever they ask. To learn from all of a block's transactions would shorten the time without a price, on a chain that is not idle.

**Still open.** The client gets an error where cosmos/evm means to give a hash, until blocks have taken one of that node's payments at no higher a price. `TestANonceThatIsAheadGetsAHashAtAPublicNode` is marked.

## Below the validators' tip

A node that had quotes erred the other way. They carried `minimum-gas-prices`, and not `evm.min-tip`. So it gave a hash for what no validator proposes: on v0.7 for any transaction, and on v0.6 for a nonce that is ahead.

**Fix.** A quote also has the greater of `evm.min-tip` and `evm.mempool.price-limit`, and what blocks show includes the tip. The application reads a transaction's tip, as a `node.TipReader`. Without that method none is taken to offer any, so the answer waits for the block wherever validators quote one.

**Tests.** `TestNoHashIsGivenBelowTheValidatorsTip` was marked, and passes on both versions. `TestAnEthereumTransactionMustOfferTheValidatorsTip` needs no EVM.

**Cost.** Each look at such a transaction's price reads the base fee. A sentry that asks a higher tip than its validator passes no quote on.
