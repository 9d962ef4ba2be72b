# V145. `eth_getProof` at block 0 gave the latest state

Found by the internal test of the EVM example, 9 January 2027 (evm5/6).

**How it showed.** At `"0x0"`, `eth_getBalance` gave the first balance, and `eth_getProof` the latest.

**Cause.** cosmos/evm's `GetProof` takes 0 for the latest height. V143 rewrote only tags.

**Fix.** `examples/evm/tags.go` turns 0 into 1, as the other methods do. The SDK proves nothing at height 1, so the answer is an error.

**Test.** `TestEthereumClientsGetRightAnswersBeforeAnyHandoff/first_proof`.
