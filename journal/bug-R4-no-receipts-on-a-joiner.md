# R4. A joiner of an EVM chain gave null for every receipt

**Found by** the internal test of adopters, January 2027 (adopters/3).

**How it showed.** After a handoff, ethers sent a transfer to a new validator. It was committed, but the receipt was `null`, its block could not be read, and `wait()` threw.

**Cause.** cosmos/evm finds a transaction by a search for `ethereum_tx.ethereumTxHash` with no height. A node that lacks block 1 refused that, even when it had found the transaction, and cosmos/evm turns any error into `null`.
Our test had kept its client on an old validator's node.

**Fix.** That attribute names one occurrence, so a hit is a whole answer. A miss is still an error, and [R5](bug-R5-a-cut-off-node-took-receipts-back.md) passes that on to the wallet.

That raised a conflict. A wallet polls for its own pending transaction, and ethers throws at an error. But `null` for every miss would deny each transaction from before the join.
So the example remembers the height at which it last saw each of 65,536 hashes pending. Such a transaction is in no earlier block, so the search is repeated from that height, and the node judges whether that is whole.

**Test.** `TestANodeThatHasJoinedForAHandoffServesEthersAndGivesNoFalseNull` runs the whole ethers client against a joiner. It failed before the fix.

**Cost.** A joiner gives an error, where an unmodified node gives `null`, for a hash that it has never seen. That includes a replaced transaction once the node has restarted.
