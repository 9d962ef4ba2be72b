# M19. One valid payment split nodes by their `max-txs`

**Found by** the internal test of transactions, January 2027 (transactions/7).

**How it showed.** A payment that left its key out succeeded on default nodes, and failed on those with `max-txs = 5000`. With half of the power so set, the chain halted.

**Cause.** In a block BaseApp removes each transaction from the application's mempool, and fails it if that fails. The SDK's mempools panic on a missing key. Our wrapper kept heartbeats from that call, and let all else through.

**Fix.** The wrapper turns every error and panic into `ErrTxNotFound`, which BaseApp overlooks. From SDK 0.54 on a mempool is also given the transaction's context, so one that read state charged it gas. It now gets a branch, with a meter of its own.

**Tests.** `TestNoSettingOrKindOfNodeDecidesAResult`, which runs the same varied blocks through 11 setups on SDK 0.53, and 17 on later ones.

**Cost.** On nodes with such a mempool, these transactions have other results than under 0.2.0.

The panic is the SDK's, and has not been reported to it.
