# V26. A stock node could revive a payment that a block had failed

**How it shows.** Found by the author of the fixes of V16 and F21, which leave it.
A payment that fails before its sequence is used stays valid. A stock node that missed that block passes it on.

**What is fixed.** A node of ours that had started since the block did not know that it had failed, and took it. It now [asks its index](bug-V30-stopped-below-its-peers-start.md).
`TestAStockPeerCannotReviveWhatFailedBeforeThisNodeStarted`, and `TestAPeerCannotReviveWhatFailedBeforeANodeStarted` on real nodes of both kinds, failed before.

**What cannot be.** In each of these, a node sees the very same in two histories, and must take the payment in one of them.

| The node sees | In one history | In the other |
|---|---|---|
| The payment, from a stock peer that has the block | That peer took it from another, which had missed the block | The wallet topped up and sent it again, and had a yes |
| The payment, from a stock peer that lacks a block of which this node knows nothing | The block failed it | It waits, has had a yes, and will never be sent again |
| Its own carried mempool, after it has restarted itself and skipped blocks of which no server speaks | One of them failed it | None did, and this node has the only copy |

A stock proposer needs no node of ours at all. Only the chain's own rules could end it, by having a failure for the fee use up the sequence. The SDK takes the fee before it checks the signature, so anyone could then use up another's.

**What was tried.** To refuse whatever a peer sends from below the height at which this node started. That is the second row: it lost a payment that had had a yes, and was kept only for our own nodes, which send again.

**Test.** `TestAStockPeerCannotPassOnWhatAnotherHasRevived`, which is the first row, is expected to fail.

**Fixed** by [a rule of the chain](rules-for-transactions.md): a well-signed transaction that fails in its turn uses up its sequence. The marked test asked that of a mempool, and `TestAStockProposerCannotReviveWhatABlockHasFailed` replaces it.

## Honest proposers did it too

Found by the internal test of transactions, January 2027 (transactions/known-V26). An account's first payment expired between two blocks. The proposer took both, the first kept its sequence, and the second failed out of turn with code 32. It ran once the first was replaced.

**Cause.** Mempools recheck at the last block's time, and not at the proposal's.

**Fix.** With either mempool, a proposal leaves out what has expired by its own height and time, with all that follows it. And a lookup no longer calls a failure final because the state cannot trace the transaction, as it cannot an Ethereum one.

**Test.** `TestAProposalLeavesOutWhatHasExpiredAndAllThatFollowsIt`, `TestWhatHasExpiredIsNeitherProposedNorKeptAndNorIsWhatFollowsIt` and `TestAFailureIsNotFinalJustBecauseTheStateCannotTraceIt` fail without it.

**Cost.** A proposer walks the fields of each transaction's body. A lookup of such an Ethereum failure gives an error for good.

**Still open.** An unmodified or dishonest proposer can still run a transaction out of turn, and an Ethereum one can fail in its turn and keep its nonce. `block_results` then shows the code, since the next header has its hash. To reject such blocks would split our validators from unmodified ones, and to use up the sequence would let a proposer erase any transaction. `TestBlockResultsHaveNoCodeForBytesThatRunLater` is marked.

**With `TxRules`,** which a chain may now choose, it happens only after an unmodified or dishonest proposer, or on an EVM.
