# B80. Waiting broadcasts shut the RPC and REST

**Found** by an internal review of 0.4.0, in plain use.

**How it showed.** At 300 payments a second by REST and blocks of 5 s, a query of an old height waited over 13 s, and ever longer. In a stall, 100 wallets a second filled the RPC in 9 s. Every call of `/status` from the node's own machine was then reset.

**Cause.** Since code 0 waits for its block, a broadcast keeps its connection. The RPC counted those for each address, with no total. REST counted only their memory, and stopped accepting at 1,000 connections.

**Fix.** A connection needs a *seat* to wait (`fair/seats.go`), on the RPC, REST and gRPC alike. Five sixths of a listener's connections have one. A broadcast with none is admitted, and told at once that it may still take effect. Seats are shared among addresses as all else is, so one address cannot keep code 0 from the rest. A lookup that waits for a block takes one too. `rpc.Waiters` is gone.

- REST now shares its connections as the RPC does, and never stops accepting.
- A full listener closes an idle connection before it refuses a newcomer. After a block, thousands are idle at once.
- It also closes that of a query which waits up to 10 s for the chain. Such a query takes no seat, or broadcasts could have it refused (`TestQueriesThatWaitForTheChainKeepNobodyOut`).
- A private address's first eight connections displace any of a public crowd.
- The limits that CometBFT and the SDK write in every home, 900 and 1,000, now stand for 4,500. That gives code 0 to 750 wallets a second at blocks of 5 s.

| Option | Why not |
|---|---|
| Answer as `hasty` does | The SDK's clients turn `tx already exists in cache` into code 19, which says that the bytes never run. |
| End the whole call when it loses its seat | The newest call of a proxy loses it, and is often still being checked. It would be refused though the mempool has room. |
| Keep 900 | 750 seats are 150 payments a second. The rest would be committed, and their wallets shown an error. |
| A larger default in `init` | It reaches no existing home, and a standard chain has its own `init`. |
| Count waiting connections outside the limit | After their block they come back all at once, and would have to be closed under their clients. |
| 7,200, for a seat for all of a full mempool | Built first. It would give code 0 to the 900 a second that the default pool can hold. The review's script for a stall has 4,000 wallets, and cannot print its table if all are still waiting at its end. We took the smaller limit, which also takes fewer files and less memory, so that the script runs unchanged. |

**Measured,** once, with defaults: 8,400 of 8,400 payments by REST got code 0 at 300 a second, and the slowest query took 0.1 s.

**Tests.** `TestInAStallWalletsBeyondTheSeatsAreKeptAndToldSoAndQueriesGetIn` replaces `TestANodeWithNoRoomForAnotherWaitingClientRefusesBeforeItKeeps` and `TestRESTsCallersBeyondTheLimitWaitAndAreAnswered`, which asserted the old ways. `seats_test.go` has the rules.

**Cost.** An operator cannot set exactly 900 or 1,000. A caller of REST beyond the limit is hung up on, and no longer queued. A websocket's broadcast that finds no room still holds up that socket's later calls.
