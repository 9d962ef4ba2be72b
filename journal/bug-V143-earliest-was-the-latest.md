# V143. "earliest" gave the latest state, and no tag gave a proof

Found by the internal test of clients, 9 January 2027 (two leads of clients5).

**How it showed.** At `"earliest"`, a balance, a nonce, code, a call and an estimate were those of the latest block. `eth_getProof` failed at `"latest"`.

**Cause.** cosmos/evm holds tags as negative numbers. Its queries take any of those for the latest height, and its proofs take them for heights.

**Fix.** `examples/evm/tags.go` gives it a number. `"earliest"` is the first block that the node has, as for `eth_getBlockByNumber`.

**Test.** `TestEthereumClientsGetRightAnswersBeforeAnyHandoff/tags`.

**Cost.** Those methods pass through one more call within the process.
