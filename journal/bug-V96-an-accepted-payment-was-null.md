# V96. The node that had just accepted a payment said that there was none

Found by the internal test of other chains and their clients, 9 January 2027 (clients/8).

**How it showed.** On cosmos/evm v0.7, `eth_getTransactionByHash` was `null` for up to half a second after the hash, and the pending nonce had not moved. On both versions, a nonce that was ahead stayed `null`.

**Cause.** cosmos/evm looks only in the first page of `unconfirmed_txs`.

**Fix.** `nulls.go` answers from the EVM's pool, once no block is found to have the transaction. The nonce is [V89](bug-V89-a-pending-nonce-too-high.md)'s.

**Test.** `TestANodeKnowsWhatItHasJustAccepted`, on real nodes.

**Cost.** None.

**What is left.** What the pool has dropped is `null`, as on Ethereum, though the disks keep it for an hour and it may still run. That is a nonce over 64 ahead, or a price that the base fee has passed.
