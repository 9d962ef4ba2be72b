# V148. `newHeads` announces hashes that no block has (open)

Found by the internal test of the EVM example, 9 January 2027 (evm5/2).

**How it showed.** Every `hash` from `eth_subscribe("newHeads")` differs from its block's, so lookups by it fail, and no head's `parentHash` is the one announced before. `eth_newBlockFilter` is right.

**Cause.** cosmos/evm's `subscribeNewHeads` sends the hash of the Ethereum header, where every other method has CometBFT's.

**Open.** No fix was tried, for lack of time. The example would have to serve the websocket itself.

**Test.** `TestANewHeadHasItsBlocksHash`, marked as expected to fail. `make evm-test` runs it.
