# F32. `broadcast_tx_commit` timed out on a websocket that had unsubscribed

Found by an internal tester of the RPC.

**How it showed.** On one websocket of a fast node, a client subscribed to blocks, unsubscribed, and called `broadcast_tx_commit`. The next block saved the payment, and after 10 s the client was told that it had timed out.

**Cause.** A fast node publishes no transaction's event while it can account for every subscription as one for something else. It goes by a count for each client.
The hooks that cleared a count at `unsubscribe` were no longer called, since the websocket is our own. CometBFT's handler then subscribed under the client's address, which restored the count.

**Fix.** That handler subscribes under a name of its own, which is never accounted for. So it does not matter how a subscription ended: one that the node cancels left a stale count too. The dead hooks are gone.

**Test.** `TestAWebsocketThatHasUnsubscribedIsToldOfItsPaymentsBlock` failed before. The case itself now passes.

**Cost.** None. Such a call no longer counts among its websocket's `max_subscriptions_per_client`.
