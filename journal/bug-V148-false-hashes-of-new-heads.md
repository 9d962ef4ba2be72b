# V148. `newHeads` announces hashes that no block has

Found by the internal test of the EVM example, 9 January 2027 (evm5/2).

**How it showed.** Every `hash` from `eth_subscribe("newHeads")` differs from its block's, so lookups by it fail, and no head's `parentHash` is the one announced before. `eth_newBlockFilter` is right.

**Cause.** cosmos/evm's `subscribeNewHeads` sends the hash of the Ethereum header, where every other method has CometBFT's.

The same header has the proposer's consensus address for its `miner`, no gas and an empty bloom.

**Fix.** The hash is computed as the header is written, so no input can mend it. `examples/evm/websocket.go` therefore serves `json-rpc.ws-address`, and relays to cosmos/evm's handler in memory. `heads.go` replaces each head with the answer to `eth_getHeaderByNumber`, and hangs up if there is none for 15 s. A node with no results, index or `eth` namespace announces the five fields that it knows.

**Tests.** `TestANewHeadHasItsBlocksHash`, and the end of `TestANodeThatDiscardsResultsNumbersLogsAsOthersDo`.

**Cost.** While anyone subscribes, each block is read once, and a connection's later messages wait for that. go-ethereum's `Header` needs more than those five fields. cosmos/evm still opens a websocket port of its own, on the loopback, which refuses everyone.

**Not built.** go-ethereum's websocket server in its place, which would change the order of calls and the rules for origins and filters.

Since [V170](bug-V170-skipped-logs.md) the example serves subscriptions itself, and relays only other calls.
