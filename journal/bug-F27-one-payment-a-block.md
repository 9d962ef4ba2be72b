# F27. Over a websocket a fast node took one transaction a block

**How it showed.** Found by an internal tester of clients and connectors, with no fault. Eighty accounts each sent a payment at once through one CosmJS websocket. That took 80 blocks, and a query waited behind them all. A batch with a query in it did the same.

**Cause.** Since F13 `broadcast_tx_sync` waits for the block. A websocket's calls, and those of a mixed batch, were answered one after another.

**Fix.** Calls are still taken in order, but a broadcast that has been judged and kept steps aside to wait. On a websocket its answer comes when the block does. In a batch, the first that waits has the later broadcasts begun, and the answers keep their order.
CometBFT's websocket cannot do that, so all addresses now get the one that the public had. The test of how we undid a subscription on CometBFT's has gone with it.

Calls that have stepped aside share 128 MB among addresses, which is some 4,000 payments. One that finds no room holds up its own socket, as before. One that loses its room is told that its transaction is kept and in no block yet. A socket whose answers are not being read is not read from.

**Test.** `TestAFastNodeTakesAWebsocketsPaymentsWithoutWaitingForEach`, `TestAWebsocketGoesOnInOrderWhileItsBroadcastsWait`, `TestTheBroadcastsOfAMixedBatchWaitTogether` and `TestBroadcastsThatWaitShareABoundedRoom` fail without it. The tester's 80 payments took 2.5 s, where they had taken 77 s.

**Cost.** A websocket's answers can come in another order than its calls, as JSON-RPC allows. A query in a mixed batch may see a later broadcast's effect. `experimental_websocket_write_buffer_size` no longer does anything.
A search that is held because a block is late still holds up its own socket: its answer may be large, so it does not step aside.
