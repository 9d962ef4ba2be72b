# V169. An Ethereum payment was null between its pool and its block

Found by the internal test of clients' records, 9 January 2027 (record8/3).

**How it showed.** With two validators, `eth_getTransactionByHash` said pending, then `null`, and then gave the block. That was so for 21 of 30 payments on cosmos/evm v0.6, for up to 262 ms, and for 11 of 30 on v0.7.

**Cause.** The EVM's pool lets go of a transaction when its block is executed. Searches end at the vouched height, which comes later.

**Fix.** If the node has seen the hash pending, and neither the pool nor a search has it, the call waits in `Running.AwaitBlocks` until the last stored block is vouched for, and asks again. After 15 s it says `catching up`. A hash is also noted when the server accepts it, since one whose nonce is ahead passes no ante handler.

**Test.** `TestAPaymentIsNeverNullBetweenItsPoolAndItsBlock`, in `make evm-test`, failed before on both versions. With one validator and a full node it had passed, so it has two validators.

**Cost.** A true `null` for what was once pending may wait for one block's vouching. At a node that has halted before its last stored block, it is an error.
