# The tests that went with their mechanisms

This is an internal review, by a model that wrote none of the changes. Several mechanisms were deleted after 0.3.0, and their tests with them. The question was whether anything that the manual still promises lost its test, and whether any test was eased so that it would pass. 7b375c02 has every test that is named here as gone.

## Method

The reviewer read the whole difference from 7b375c02 in tests, scenarios, `lab/audit` and `lab/review`, and did not go by the authors' lists. Of its tests, 123 names are gone, by deletion or renaming. Three more checks looked for tests whose text is the same, but which no longer set up their case:

- **A broadcast now waits for its block.** Every call of the helper `submit` in package `node` was listed with the lines after it. Most run fast nodes, which waited already. Those that need a transaction to be waiting use `leave` or `asking`, or a node of 0.3.0 or a stock one.
- **Silence no longer sheds by default.** The module's tests were run with a probe that reported wherever 0.3.0's default would have shed a silent validator. Only the new test of N5 reported, so no other now passes merely because nobody is shed.
- **Scenarios lost `shed_after = "10s"` without an edit.** Every scenario that takes an old validator away for over 10 s after a plan was listed, and its purpose read.

## What went, and what covers each promise now

| Mechanism | Tests that went | What is still promised | Its tests |
|---|---|---|---|
| Custody, receipts and spilling | `mempool/custody`, the seeded model, `TestCodeZeroOutlives…`, `transition/outlook_test.go` | Code 0 is never lost | `TestCodeZeroComesOnlyWithTheBlockByEveryWay`; `TestEveryAnswerHoldsUnderKills…` and check 6.6, both with fewer excuses |
| The log of accepted transactions | Its writing, and its stages | What 0.3.0 accepted is committed | `leftovers_test.go`, `TestWhatHadCodeZeroFromTheFourthRelease…` |
| Quotes of prices | `mempool/prices`, `node/prices_test.go` | No code 0 for what validators refuse | `TestNoCodeZeroIsGivenBelowTheValidatorsPrice`, `…BehindADearerSentry` |
| An Ethereum hash before the block | `examples/evm/replacement_test.go`, and those of a restarted pool | Only what runs gets a hash | `TestOfTwoRivalsOnlyTheOneThatRunsGetsItsHash`, `TestANonceThatIsAheadGetsNoHashUntilItHasRun` |
| Sorting a batch | Five in `batches_test.go` and `earlysocket_test.go` | The order of arrival | `TestABatchOutOfOrderIsRefusedInPart…`, `TestEveryClassKeepsItsPlaceInTheOrderOfArrival` |
| Standbys with a local key | Their reports, and the model's kind `overridden` | No double-sign; failover on one remote signer | `TestALocalKeyMovesOnlyByCommand…`, the model's kind `taken`, and the standbys' own tests, now with remote signers |
| Shedding the silent by default | None. They now set `shed_after`. | Both behaviours | `TestByDefault…`, `jailed.toml`, `passed-over.toml`, check 6.3 |
| A third's word for the latest state, and servers' word of a stall | `tip/{survey,halted}_test.go`, `TestNoThirdVouches…`, two cases of `TestAfterALongAbsence…` | No old state is called the latest, and no restored set forks | `TestNoServersWordFrees…`, `TestOneLiarAmongFourValidators…`, `TestAHeightIsOpenWhileAQuorumHasJustSaidSo` |
| The vote of two peers on an extension | Four in `swarm`, two in `unchecked_test.go` | No peer alters an extension | `TestTwoConfiguredPeersCannotAlterAnExtension…`, `TestNeitherAListedLiarNorAnyNumberOfStrangers…` |

## What was restored

| Finding | Mend |
|---|---|
| `TestANodeThatIsStoppedPassesOnItsMempool` **could not fail for its reason.** With the stop's sending taken out of both mempools, it passed on all three kinds of node, since gossip had done the work. | Each mempool has a `TestANodeThatStopsSends…`, which fails with that taken out. |
| The tests of sorting were the only ones that checked each answer of a batch for code 0 and its own hash. Outside the EVM, nothing showed that the calls share one wait, which is the manual's first advice to a busy client. | `TestTheCallsOfABatchOrASocketShareOneWait`. It ran into the default limit of ten calls, which the manual now names. |
| Two fault tests lost the half in which a transaction outlives a clean stop with no peer, and two more failed. All four are older than custody. | Their author mended the node, which now saves its mempool at a stop. The four have their text of 0.3.0. |
| The planted bug `accepted-but-dropped`, which shows that check 6.6 can fail, no longer matched the code once the tracer had marked it. | It is planted again, with the same fault. Rehearsals catch it and `refused-but-kept` on the new path of a broadcast. |
| The audit let the cap on shedding be rounded up, and had no test of when. | `TestTheCapIsRoundedUpOnlyIfThoseWhoStayWouldHaveNoQuorum` |
| No test held the list of checks that do not apply to stock nodes, or bounded their excuses under 1.7 and 6.5. | `lab/audit/stock_test.go` |
| The guides' test had turned an exact count of signing infos into a lower bound. | It is exact again. |
| `troubled.toml` would have shed nobody when its specimen is next recorded. | It sets `shed_after`. |

The manual still described receipts and prices in a checklist and in what a peer is trusted with, and said twice that the SDK's own `start` sends no heartbeat.

## The checks that do not apply to stock nodes

The list never had 2.1, 2.8, section 3 or 4.1 to 4.6.

| Check | Verdict |
|---|---|
| 6.5, a code is final | Confirmed. CometBFT gives the code of one `CheckTx`, and the same bytes can pass later. Check 1.11 still applies. |
| 6.6, code 0 is kept | Confirmed. A stock node's code 0 speaks of one mempool. Checks 4.1 and 4.2 still apply. |
| 6.8, history is kept | **Rejected.** The SDK honours `min-retain-blocks` too, and late relayers depend on the full node's doing so. The reason given was that the audit could not see it. It now holds a stock node to the blocks that it has had within `keep_blocks`. Handoffs on stock and mixed sets, and `stock-sentries.toml`, pass with it. |
| 1.7, narrowed | Confirmed. A stock node may say "not found" only below its oldest block. |
| 5.4, narrowed | Confirmed. The full node counts only if every node is stock, and it is in no set. |

## Changed set-ups that were accepted

- `TestANodeLeftBehindByPruning…` sets `hold-blocks = 15s`, since its case arose only by V155. Check `pruning` excuses blocks that are held for a node that never came back from a pause or a partition. Neither touches a numbered promise.
- `TestAgainstTheRealHub` pauses its relayer until the switch, since a refresh that fell on L spoilt the premise that the link is stuck. The relayer must still fail while it runs, and deliver afterwards.
- `TestARepairedNodeGivesAFormerBlocksOwnGasLimit…` asks of a block after the repair, and not of a fixed height that a slow start could skip.
- `TestAStockNodeThatWouldNotSign…` failed once because its fit node lagged, and was rightly not counted. Its validator now makes slower blocks, so that stock nodes can keep up. It waits for the exact members where it had a sum of power, and fails if the key that is ahead is ever counted.
- Check `pruning` no longer asks the full node, which keeps everything, to prune.
- A rehearsal restarts a stock joiner that exits during a partition, or within 15 s of one. CometBFT's state sync does exit then, and the guide asks for a supervisor. The excuse does not look at the cause, so it would also hide a crash of our sender in that time.
- `second-thoughts.toml` now runs on the default. It must still shed before its second plan, or stall, since half of the set has left by then. The large scenarios, from which a fifth leaves, now keep those seats until the gate is armed. That is harder, and their figures no longer compare with 0.3.0's.

No seed, limit or load in a scenario's file was changed, and no test is skipped.

## What is not accepted as equal to 0.3.0

These are weaker promises, and not only lost tests. Each is in the manual.

- **[M110](bug-M110-a-run-of-absent-proposers.md).** A test of 4.3 that passed under 0.3.0's default is now marked as failing. `neighbours.toml` runs our nodes, which do not wait for a dead proposer. By that test, on stock nodes a default plan does not keep promise 4 through five absent proposers in a row.
- **[G67](bug-G67-a-long-outage-needs-the-override.md).** A needed validator behind stock sentries, after five minutes away, now needs the override, and its test is marked. It used to resume on one server's unsigned word, with which a liar could fork the chain. That trade is right.
- **[J18](bug-J18-false-proposer-priorities.md).** One server of three that lies about proposer priorities now holds a join up, and a case of `TestOneHonestServerShowsUpALie…` is reversed. Two could outvote an honest one before, so safety wins. The manual still said that one liar could not, and is mended.
- **V130.** One case of its marked test was deleted, though the bug was not mended there. [The next review](what-no-node-can-do.md) restored it.
- **One server with a fast clock** now silences a node that cannot check its own. Two tests asserted the opposite.
- **`take-key` beside a holder that is cut off and running** has no test in a stall. The model's kind `overridden` showed that even then no fork followed from old snapshots, by the standbys' reports. The manual now leaves that to the operator.

## What is still not checked

- The audit's 6.6 and the review's `yes-is-saved` ask that a code 0 be saved in the end, and 6.6 still excuses a final stall. Neither checks that its block came first. Only package `node` does.
- Wallets on CometBFT's mempool now send `hasty`, so there 6.6 rests on fixed wallets alone.
