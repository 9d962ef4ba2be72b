# The twenty-sixth internal review: 04d90845, the limits and the leads

These were internal tests on real processes, on 9 January 2027, by testers who had written none of the code. They shared one crowded machine, so none reached a real peak load. Each find has its own entry, which names it.

## 04d90845

| Area | Finds | What held |
|---|---|---|
| The record, against every promise | 7 (record5) | Six runs, with nine handoffs and 49,288 broadcasts: no fork, and no code 0 lost. |
| Clients and connectors | 7 (clients5) | Joined EVM nodes, log filters across a handoff, and about 100 requests against an unmodified node. |
| The operator's tools | 5 (operator5) | No fork, double-sign or lost payment. |

The record's finds broke BR-4, BR-6, OWN-1, OWN-2, OWN-4, Q-1, Q-2, HO-6, HO-7 and HO-9.
It did not check BR-7, OWN-5, SIG-4, 6 and 7, TX-11 and 13, Q-11 and 12, most of JN, HO and OP, or any of STK, LST, MOD, VM, SEC and LAB.

A fourth test sent each way in its worst request from 40 clients, at e62bee28. Six requests took a validator past the manual's memory (bounds5).

## The fixes

| Area | Finds | Of those, made wholly or partly by a fix | Only read, or not tried |
|---|---|---|---|
| Links | 5 (links5) | 4 | The triggers of C80 to C83, and C85 to C87 |
| The module | 9 (chain5) | 3 | Load, and the changes to following, providers, warrants and clocks |
| Data | 7 (data5) | 3 | J47, N8, T102, failing disks and power cuts |
| Answers | 3 (answers5) | 3 | Relayers, K16, and joiners |
| Transactions | 7 (txs5) | 2 | K4-15, K4-16, F23, V74, V100, V102, V103 and V107 |
| Signing | 3 (signing5) | 2 | K7, N3, K4-14, G87, G91, and load |
| The EVM | 6 (evm5) | 1 | V94, V140, V142, and a handoff |

So every group had a hole again, and 18 of the 40 were new bugs. No tester has tried the mends of those, nor S30 to S32, nor V150 to V154. The tests that those mends changed have had no second reader.

Second readers accepted the proofs of N5 for its worst case only, of M77 for its example, and of V11 for a node that is no validator and has no server. M12 and the rest of F23 are unproven.
They left three doubts: `FuzzTypedExecution`'s oracle now shares the product's guess at earlier fees; the test of a rise in price allows 17 s more, though it has a new bound in blocks; and check 6.5 is narrower, which they accepted.

## Other runs

| Run | At | Result |
|---|---|---|
| The 123 scripts, and their controls | e10374bc | Only known/J33 shows. transactions/12 and its control fail their set-up. [The same cautions hold](internal-review-25.md#the-123-scripts). |
| `make planted`, `make follow` | 0b5d1ef5 | Passed |
| `make links` | 0b5d1ef5 | **Four tests failed,** at a low priority, under a load of 70 to 260 on 32 cores. Packets were late or unsettled. That says nothing either way. |
| All 40 fuzz targets, five minutes each on part of a core | 0b5d1ef5 | [C87](bug-C87-a-validator-listed-twice.md), and a wrong oracle in `FuzzTypedExecution`. Those two ended early, and some slow ones ran under 1,000 inputs. Few bound allocation. |
| The race detector on `node` | 0b5d1ef5 | [H6](bug-H6-what-the-race-detector-found.md) |
| Three storms with fresh seeds | During the fixes | Two passed. In the third the checker lagged by 52 s, and called 104 payments lost. All had been committed before any was sent again. |
| `full-mempools`, on each kind | During the fixes | Each audit passed, with no code 0 lost. The checker passed fast nodes, and found the record of standard ones too thin. Its one complaint of mixed ones was false, by the headers' times. |

`TestPacketsOfABlockThatWasNeverIndexedAreSettledOnceItsStateIsPruned` timed out once on three crowded cores. That was not traced.

## The rows and leads

These are the known bugs that had no script, the limits of docs/trust.md that were bugs, and earlier testers' leads. Within an area, a later row replaces an earlier one.

### Signing

| Item | End | Evidence |
|---|---|---|
| G84, a standby that ran before the cut | fixed | Standbys with a local key report to the holder. `TestNoThirdVouchesForAHeightThatAnOverriddenStandbyHasPassed`; the model's `overridden` forks without it. On real processes an old state was served before, and is refused now. |
| G84, a standby started after the cut, or on its own remote signer | open | Proof for the first; nothing built for the second. `TestNoThirdVouchesThoughTheOverriddenStandbyWasStartedAfterTheCut` |
| G49 | open | No case was closed. New marked tests for an unmodified twin (a guard beside CometBFT's signer, no network) and for twins at a handoff. Left trust.md. |
| K7, snapshots | open | No case was closed. `TestOldSnapshotsThatPassForAWaitingSetDoNotForkTheChain` marks genesis, a whole set's halt, and memory. A node's own halt that went on elsewhere has no test of its own. |
| K7, a commit without its block | fixed in part | `TestValidatorsThatAreShownACommitAndNeverItsBlockCommitTheirOwnCopy`, on CometBFT nodes in one process. Open at L, with vote extensions, or if no waiting node has the block. |
| A failed read of the consensus log | not a bug for a guarded key; fixed after an unmodified node (G87) | Six starts of a needed validator with a failed read: two exits, four skips, no evidence. `damage_test.go` |
| No checksum on the guard's files | fixed (G87) | `damage_test.go` |
| H5 has no test of the guard | fixed | `TestSettingTheClockBackDoesNotKeepAHeightFromBeingLate`, which showed one more case |
| G86 | fixed | `TestAStallEndsThoughOnlyAMemoKnowsOfANeededPrecommit`; the model only |
| G85, G18 | fixed | Their marked tests; the model's `unheard`. Real processes: blocks after 30 s, and none in 90 s before. |
| G42 | fixed | Its three marked tests; no network |
| G62 | fixed in part | A precommit for a block: `TestANodeGetsAgainItsSignersPrecommitForABlockAndNeverANewOne`; real processes, 32 s. Open past the height (proof), past the round and with extensions (not built). |
| K8 | open, not tried again | The journal's proof stands; a cure needs a new kind of transaction. Its row now also names a quorum that needs unmodified validators. |
| A signer that restarts at a failover | fixed (G88) | `TestAStandbyTakesOverThoughItsSignerWasAwayWhenAskedWhoseItIs`. The cause was found by reading; no real processes. |
| F4-1 | not tried | It predates the code of G88, so that is not its cause. |
| A third of the power cannot fail over in a stall | not a bug | `tooManyLostState`: the standby lacks the holder's lock, which is the accepted limit of a third that lost its sign state. A run showed `a_third_forgot` with an override offered. |
| 70% paused for five minutes, four blocks in 52 s | not reproduced | One run, paused 310 s: four blocks in 2.3 s, and 3.2 s on unmodified nodes. |
| K4-14 | fixed | `TestAListedKeyIsNotRotatedByAWarrantOfLongAgo`, `TestOnlyTheHolderRenewsAnOldWarrant`. A retired key still consents for a day. |
| N3 | fixed while blocks come; open in a stall | `TestANodeNamesItsKeyToNoStrangerWhileBlocksCome`. In a stall a stranger may be the only witness. |
| operator5/3 | fixed (G89) | `TestAStandbyDoesNotKeepItsHolderFromShowingThatTheChainHasWaited`. A script, with the five minutes faked: the outage stalled before and resumes in 1 s. The plain restart did not stall there, before or after. |
| A dead signer went unreported | fixed (G90) | `TestANodeWhoseSignerIsDeadSaysSoWhileItWaits`; its script shows nothing. |
| G91 (new): a holder lost after a proposal or grant | fixed for a first round's proposal; otherwise open | `TestAStandbyTakesOverThoughTheHoldersLastSignatureWasAGrant` is marked. |
| Leads: `adopting` takes any log; a copy from before the first signature; `SignAhead` skips the lease; a terse signer | not a bug any more, by reading | `lastLogged` takes only the node's own votes; `copiedHome`; `rule` ends in `standsBy`; `verified` |
| Leads: `signStandIn` saves no commit; a remote holder with a local standby; tmkms hangs up; a key in a named pipe; two chains in one folder; a fast clock and `Pulses.Open` | not tried | |
| trust.md "Signing"; contradictions 9 and 11 | done | Only part E's line on pulses is left. waiting.md and checklists.md are mended; CHANGELOG's line is below. |
| signing5/2 (G92) | fixed | `TestASignerThatRefusesByHangingUpIsStillAskedForAWarrant`. Not shown with tmkms (standby, moved), the hanging-up signer (0.8 s, 5 s) or the control. Five failovers in a stall resumed. |
| signing5/1 (G93) | open, no cure built | Each cure weighed risks a fork. `TestAHolderHasStayedThoughItsStandbyWasLongAway` is marked. The override ends it, on the model. |
| signing5/3 (G94) | fixed | `TestAStallEndsThoughOnlyAMemoSawTheVotesOfTwoRounds`. Its script, control and check-memo resumed. |
| G42's first test (G95) | open, no cure built | Restored as `TestANodeThatHasForgottenNothingIsAnsweredThoughNobodyCallsUnasked`; it fails, and is marked. |
| The override's check | restored | `TestTheOverrideFreesARemoteSignerThatLostItsWarrantWithinARound`; no quorum answers, or no override would be needed. |

### The module

| Item | End | Evidence |
|---|---|---|
| A hold refills the cap (M65, record5/1) | fixed | `TestAHeldSetLosesNoMoreThanTheCapThoughTheShedWithdraw`; script not shown |
| A restart in a hold (M66, record5/2) | fixed | `TestARestartInAHoldGivesTheHeldSeatBackThoughItsStakeHasMoved`; script not shown |
| A needed validator goes after H (M68, record5/3) | fixed | `TestAValidatorThatLNeedsStaysForIt`; script not shown |
| A clean stop is jailed (M69, record5/4) | fixed | `TestALeaverIsNotJailedWhileItsSheddingIsPutOff`; script not shown |
| An update counts on a leaver (M67, record5/5) | fixed | `TestNoUpdateCountsOnTheVoteOfALeaver`; script not shown |
| A heartbeat undoes the next stop (M70, record5/6) | fixed | `TestAStopDoesNotRelyOnANoticeThatItsHeartbeatIsAboutToUndo`; script not shown |
| An export forgets notices; a notice lapses after 20 s (M71) | fixed | `TestAnExportKeepsNotices`, `TestANoticeStandsForAsLongAsItsNodeMayTakeToStop` |
| M63 | fixed | `TestADelegationOfAnySizeToALeaverStallsNoLaterStop`, and its marked test |
| A later leaver reseats an earlier one (M84, new) | fixed | `TestALaterLeaverBringsNoEarlierOneBack` |
| Only the first renewals (M72) | fixed | `TestASetDoesNotCountWithOnlyTheFirstRenewals` |
| Small keys pass the floor (M73) | fixed | `TestStrangersWhoBackOnlyTheSmallKeysOfAListTakeNoSeat` |
| Sole staker, pool short (M74) | fixed | `TestABondedPoolThatIsShortHaltsNoChain` |
| Two coins' units (M75) | fixed | `TestCoinsInThePoolThatAreNobodysStakeDoNotMakeItStranded`. Bonded units are still compared, as staking does. |
| Slow clock of the shed (M82) | fixed | `TestAShedValidatorReturnsWithAnyClockOnWhichItsVotesCount` (needs the new argument, so not run on the old code). A member of the planned set keeps the gate's 15 s. |
| A forged header at a huge height | not a bug | ibc-go's rule on any chain. `TestAfterAForgeryAtAHugeHeightAPlanNamesAnotherClient` shows the refusal, and that following recovers by a plan. That client's channels are lost. |
| sources: long denom; `enabled` left out (M76) | fixed | `TestARewardCoinWhoseNameWouldFailABlockIsRefused`, `TestAnExportKeepsAConsumerWhoseParametersLeftEnabledOut` |
| sources: shared downtime count (M78) | fixed | `TestBlocksMissedUnderAProviderDoNotCountUnderStaking`, and its reverse. Not tried for an adopted stock consumer. |
| sources: `moreMayCome` (M79) | fixed | `TestCandidatesWhoArriveOneByOnePutTheSwapOffForTenPatiencesAtMost` |
| sources: `setToExport` (M80) | fixed | Two tests in export_test.go |
| sources: a cancelled plan's `heartbeat_life` | not a bug | By reading: true, but governance voted for it, it is 1 s to 10 min and eight blocks at least, and nodes are asked by the same rule. |
| sources: module sources, democracy consumer, rotation on 0.55 never run | not tried | hubs/LEADS.md ran the first two. |
| hubs: second offence (M81) | fixed | `TestASecondOffenceInABlockDoesNotFailIt` |
| hubs: `retire` (M83) | fixed | `TestAPaymentThatFailsHoldsUpNoReport`. The channel stays open until the provider is paid. |
| hubs: `verifyAllReceived`'s key | not a bug | ibc-go 10.1.1, 10.7.0 and 11.2.0 all write that key. |
| hubs: payments in flight at an export; `opt-in` when outdated; a forger's upgrade | fixed earlier | M37; `!known.Outdated` in cli/optin.go; M28 |
| hubs: `infraction.submit` and `findHandoffs` under a new id | not tried | C85 and C53 |
| known: small silent validators hold the swap 26 min; K4-22 with a provider; `init --default-denom` | not tried | |
| incidents/LEADS.md | none is the chain's | |
| F4-8 | not a bug | Both sides of 7b4f3fd7 with sorted helpers and the fixture's two unread flags cleared: 4,976 of 4,976 app hashes equal. |
| F4-9 | not tried | Only the seeds of `FuzzTypedExecution`, `FuzzBlocksAfterSeveralRounds` and `FuzzUnpackingAnAccount` were run, and passed. The mends still have no second reader. |
| F4-10 | not a bug, by reading | The crash's guard has `TestBlockSyncOutlivesAPeerThatLeavesWhileItsBlockIsVerified`, not rerun on 0.55. The block time is M41 and K4-13. |
| record5/LEADS: a shed validator outside the offer is not awaited; `reinstated` gives a part | fixed | M66's test; `reinstated` is gone. |
| record5/LEADS: a shed validator, or an awaited newcomer, stops with its heartbeat on its way and is seated dead | not tried | By reading it is real. To try: keep such a node until it is seated and has given notice. |
| record5/LEADS: a hold sheds no leavers when the gate arms | not tried | Still so, by reading. |
| K4-13 | open | No 0.39 after 0.39.4. No guard built; the journal says why. `TestOneValidatorOfFourCannotDateABlock`, marked on 0.39.4. |
| A crash beside a leaver (M77) | open, with a proof | `TestACrashBesideALeaverStallsNoChainThatCouldHaveGoneOn`: one future needs a seat of 2 at most, the other 11 at least. |
| N5, 22% | open, with a proof | `TestUnderAThirdOfTheStakeNeverHasAThirdOfTheSeats`. The proof is for light clients. For full nodes alone a seat under nobody's key would keep a third; not built. |
| M12's remainder | open | `TestDeadMembersOfBothSetsDoNotKeepTheGateShutOnceTheCapIsUsed`. Options weighed, none built. |
| K4-19 | open | `TestProposersCannotChooseAmongTheCandidatesAtTheSwap`. Options weighed, none built. Its other half, that the cap favours small validators, is what `power_cap` means, and is in the guide. |
| M38 | open, unchanged | Out of trust.md. |
| C63 | open, with a proof | ICS punishes only signers of two headers of one height. Freezing by couriers is not tried. |
| K4-18 | fixed | `TestABlockReadsNoMoreForEachRotationOfAMember`. Leases stay: no block walks them. |
| K4-12's remainder | not a bug | A dishonest third, and voters naming a client: now rows of the assumptions. |
| Audit 5.2, 6.3; handoff/spec | fixed | `TestALeaverKeepsWhatExceedsTheCapAndRegainsTheRestByAHeartbeat`; `PART_STAYS` (activeset.pml rerun) |
| D5 | fixed | `TestOnlyThoseInALongRunMayBePassedOver`, `TestAnEarlySeatNeedsAHeartbeat`. The wait at L is still excused (K14). |
| Contradictions 1, 10, 12, 15 | fixed | 1 and 12 are known issues N5 and M12; 10 in how-it-works.md; 15 in adopting.md |
| A hold reseats a tombstoned key (M85, chain5/1) | fixed, by undoing part of M66 | `TestAHoldGivesNoSeatBackToAConvictedKey` |
| A hold sheds nobody for silence, nor when the gate arms (M86, chain5/2 and 6, record5's lead) | fixed | `TestAHeldSetShedsTheLongSilentWithinItsCap`, `TestAHeldSetShedsItsLeaversWhenTheGateArms` |
| Past queries forget rotations (M87, chain5/3) | fixed | `TestAQueryOfAHeightOfVersion2KnowsItsRotations` |
| An upgrade in a hold refills the cap (M88, chain5/4) | open | `TestAHoldThatBeganUnderVersion2KeepsItsCap`. Two fixes weighed, none built; one is left to try. |
| A shed validator is seated after its stop (M89, chain5/5, record5's lead) | fixed | `TestAStopGivesNoticeForTheSeatThatItsHeartbeatIsAboutToGain` |
| A newcomer is seated after its stop (M90, record5's lead) | open | `TestNoUpdateCountsOnANewcomerThatHasStopped`. Its case with no plan is by reading. |
| Two stops after H (M91, chain5/7) | fixed | `TestTwoThatStopTogetherAfterHBothStayForL` |
| Downtime halts on a short pool (M92, chain5/9) | fixed | `TestDowntimeThatCannotBeSlashedHaltsNoChain` |
| A short pool freezes staking (M93, chain5/8) | open | `TestAJailedValidatorLosesItsSeatThoughThePoolIsShort`. The script passes only because there is now an alarm, and only with staking in power. |
| 6.3 against M25's filled seats (M94) | open: two promises conflict | `TestAWithdrawalSeatsNoShedValidatorUnheard`. Moved from trust.md to the README. |
| A hold ends without `Activated` (M95) | fixed | `TestAProviderHearsOfASeatThatAHoldGaveBack` |
| The audit let a leaver's part grow | fixed | `TestALeaversPartDoesNotGrowWithoutAHeartbeat` |
| The doctor's "No more can be shed", and its remedy for a short pool | reworded | No test. |
| N5's proof | corrected | The journal has the second reader's limits, and a fix left to try. |
| A leaver is jailed after a cancellation (0.2.0 did not); `keepsPower` by halves; `leaving` unchecked in genesis; one unconfirmed member switches `inLongRuns` off; the verdicts on M12 and F23 | not tried | |

### Transactions

| Item | End | Evidence |
|---|---|---|
| V94, a hash below `evm.min-tip` | fixed | `TestNoHashIsGivenBelowTheValidatorsTip` (v0.6, v0.7); `TestAnEthereumTransactionMustOfferTheValidatorsTip` in CI |
| V94, an error for a nonce that is ahead | open | A node with no price cannot give a hash safely. Now a refusal, and no loss. |
| V55, the rest | open | Nothing built. An unmodified validator can raise its price after any code 0; only a wait for every block ends that. |
| V75, the rest | open, narrowed | A quote lapses after 16 blocks and 40 s, not 1,000 blocks: `TestAQuoteThatIsNotRenewedLapsesWithinAMinuteButNotInAStall` |
| V58, the rest | open | Nothing built. No node that is left ever had the bytes. |
| The flaky `TestWhatTheLastReleaseLeftWaitingIsOfferedAfterAnUpgrade` | fixed, probably | The failure's log was not at hand. A pause of 25 s after the kill fails it, since f060093's fast node refuses when alone. It now leaves the payment first, and passes with such pauses. |
| V26 | open | Nothing built. The next header hashes the code, and an unmodified node serves the same. |
| F23, type URLs and `oneof` | fixed | `TestACopyWithALongerTypeURLCostsNoMoreGas`, `TestACopyThatRepeatsAMemberOfAOneofCostsNoMoreGas` |
| F23, an added key, decimals, a contract's JSON | open | `TestACopyThatAddsTheKeyCostsNoMoreGas` is marked. Decimals were only read, and could be normalised. |
| K4-15, a revoked key | fixed | `TestAKeyThatTheAnteHandlerHasRevokedUsesUpNoSequence`. If the fee fails first, it needs the chain's `KeyRevoked`. |
| K4-15, refunded padding | not a bug | By reading: it is F23's rule. A block cannot tell a signer's padding from a stranger's. |
| K4-4, final for one version | fixed | `TestBytesThatTheNextVersionMayRunGetNoCode` |
| K4-16 | fixed | `TestNobodyCanSpoilARoundOfAChainWhoseProposalsMeetTheAnteHandler`. A process learns from the first proposal with a transaction that it judges. |
| Overflow evicts copies (V100) | fixed | `TestWhatIsSpilledTakesNoRoomFromCopiesOfCodeZero` |
| A batch sorted across accounts (V101) | fixed | `TestABatchKeepsAPaymentAfterTheOneThatFundsIt`. It is still sorted if a predecessor outside it is 2 s late. |
| `may_leave` with a dearer new set | not reproduced | Real nodes of three kinds, 20 cheap payments a second throughout: it came on all six, after 61 to 76 s. |
| Low pending nonces on v0.7 | not a bug | By reading: `nextNonce` counts that node's pool, as any Ethereum node does. |
| clients5/1 (V105) | fixed | `TestANodeThatRestartsDoesNotDenyWhatItHasAccepted`; the script, once on each version |
| Nested signatures (V102) | fixed | `TestTheSDKIsNotLeftToReadADeeplyNestedSignature` |
| A full unmodified sentry and heartbeats (V106) | open | Shown on real nodes, and marked. Sending by `rpc_servers` would show a validator's address. |
| No bound on the wait for a check (V103) | fixed | `TestABroadcastThatWaitsForItsCheckIsAnsweredWithinAMinute` |
| A restarted old validator (V104) | fixed | `TestRestartedOldValidatorsGiveNoCodeZeroByThemselves` (87 s, mostly asleep) |
| `check_tx` gives `gas_wanted` 0 (V108) | fixed | `TestCheckTxLeavesNoTrace` |
| `check_tx` gives an error in place of code 32 | not a bug | By reading: the error says why |
| transactions' leads 1 and 2; adopters' 1 | fixed earlier | `TestABlockIsDecidedAfterALaterOneWasRejected`; V66; M22 |
| transactions' leads 4 to 6; the record's on the stop | fixed earlier | By reading: `StopTaking` is first, each step has its own 10 s, `HandOn` counts all that is promised, and calls end with `untilParted` |
| transactions' lead 8; adopters' 2 to 7; the record's on searches | not tried | |
| The race detector (D12) | done | All ten packages at 04d90845. One race, in a test's clean-up, mended. |
| V74 | fixed | `TestProposalsFromTheApplicationsOwnMempoolShrinkToo`; not run on narrow links |
| V71 | fixed | `TestASocketsCallsWaitOnlyOnceForAMempoolThatStaysFull` |
| D9, the reserve (V107) | fixed | `TestARestartDoesNotRefillTheReserve` |
| D9, an error after 8 s | not a bug | It is a documented error, and no code. An unmodified node refuses at once. |
| D8 | test added | `TestAProposerCannotLoseAPaymentThatFailsOutOfTurnBeforeItsSequenceIsRead` has no branch by SDK; run on 0.53 only |
| V55's and V74's tests | stricter | A bound of 30 blocks, after the 15 s. `TestRoundsThatConsensusLosesMakeProposalsSmaller` fails without the wiring. |
| trust.md; contradictions 2, 3, 4, 6 | rewritten | |
| clients5's lead 4 | not run | Its tester gives it V105's cause |
| clients5's leads 1, 5 and 6 | not tried | |
| V109, a pruned old validator (txs5/5) | fixed | `TestRestartedOldValidatorsGiveNoCodeZeroByThemselves/with_the_handoff_pruned` fails without it. The script and its control pass. |
| V110, two signers in a batch (txs5/2) | fixed | `TestABatchMayListASecondSignersPredecessorLast` fails without it. The script and its control pass. |
| V111, a fee that cannot be paid (txs5/7) | fixed | `TestAFastNodeCountsWhatAnEarlierPaymentsFeeTakes` fails without it. The script and its control pass. |
| V112, a predecessor overtakes its funding (txs5/1) | open | Nothing built. No sort by sequences suits both this and V101, whose fix stays, as the old bug was wider. The script shows it; the control does not. Row and mark. |
| V113, a socket in a slow queue (txs5/3) | open | Nothing built. The script shows it (100 s); the control does not. Row and mark. |
| V114, a fast node's async code 0 | open | Nothing built. Waiting for the block would end it (one case in broadcast.go), and change what async means. Row, and a mark on real nodes. |
| Check 6.6 | restored | The sentence of 04d90845. docs/trust.md agrees. |
| V109 on a node that has lost both its recent blocks and its record of signing | not tried | By reading, it is taken for a full node. No row. |
| V111 with a predecessor that has waited across a block | not tried | By reading, its fee may go uncounted. No row. |
| `FuzzTypedExecution`'s oracle; check 6.5's narrower wording | not tried | Both are as the second reader found them. |

### Answers

| Item | End | Evidence |
|---|---|---|
| record5/7 (V121): the state before a stall's block was the latest | fixed | `TestTheStateBeforeAnOldBlockIsNotTheLatestWhileThatAwaitsItsQuorum`. The script shows it at 04d90845, and not in three runs since. The first fix brought known-K4-23 back; with a wait of 7 s that script is clear in two runs. Lookups by hash (record5/LEADS.md) ask the same `Latest`. |
| J32: validator and parameter updates; simulations and `check_tx` | fixed where validators sign outcomes | `TestNothingIsAnsweredFromABlockWhoseUpdatesAreWrong`, `TestValidatorsSignABlocksUpdatesIfItHasAny` |
| J32: events, logs, parameters that no header covers; simulations behind unmodified nodes | open | Signing the whole response was built and run: the false event was served one block later. Stopping on a dispute was not built, as it would stop patch releases. `TestANodeServesNoEventThatTheValidatorsDoNotHave` |
| V11: one server down | fixed | `TestASteadyDelayIsSeenThroughASlowClockThoughASecondServerIsDown` (the clock's model, not real processes). With no true server that answers it is proven impossible, and is now a row of the assumptions. |
| J18: refuted priorities served for good | fixed | `TestANodeMendsAFalseOrderOfProposers` |
| J18: priorities not yet refuted | open | A server that gives -1 was tried: a joiner stays at `joining`. Attestations were not tried. |
| N1's liar (V120), against an honest source | fixed | `TestOnePeerCannotPlaceALateAcknowledgementInItsDelivery` |
| V120, with no honest source | open | `TestPeersThatAllLieCannotPlaceALateAcknowledgementInItsDelivery` |
| N1: unprovable acknowledgements | open | An argument, and no attempt. `TestAJoinerHasAnAcknowledgementWhoseDeliveryHasLeftTheWindow` |
| V15 | open | No new attempt beyond the journal's two and its proof. `TestNodesThatAreEachOthersServersAnswerAgainWithNoWayToAThird` |
| A simulation fails across a block; the old `Tx` field (V122) | fixed | `TestASimulationDoesNotFailForABlockThatWasWrittenUnderIt` (the application stands in for the race; the first load was not rerun), `TestASimulationInTheOldFormFollowsTheSendersWaitingTransactions` |
| `GetTx` just after a commit (V123) | fixed | `TestGetTxFindsWhatTheNodeHasJustSaidIsCommitted` |
| A query waits 16.5 s (V124) | fixed | `TestAQuerysWaitsTogetherEndBeforeHermesGivesUp`. A search can still add its 10 s to a slow commit's wait. |
| SDK 0.54's `GetBlockResults` (V125) | fixed | `TestANodeThatIsBehindGivesAnOldBlocksResultsByGRPC`, the gate alone |
| Advice to pass over a good packet (V126) | fixed | `TestNobodyIsToldToPassOverASendThatIsStillToCome` |
| `GetTxsEvent` gives `Unknown`; REST's "bigger then the chain length" | fixed earlier | Read: `ErrFilling` wraps `ErrCatchingUp`; `gateBlocks` |
| The archive reads queries as the bus does; a send named by its destination | fixed earlier | `TestALateRelayerFindsUnclearedPackets` |
| `indexer = "null"` and a cleared send | fixed earlier | Read only: `deepen` takes `ErrNoIndex` to `lack`, which never lets a send's search be empty. |
| A cut-off node answers `validators` and the like with no height | not a bug | Each answer names its height, as Q-4's blocks do. node.md now says so. |
| `silent_since`, `seated_since` | not a bug | Read only. The guide's words were loose, and now say what the fields count. |
| `check_tx`'s `gas_wanted` and code 32 | not tried | See V108. |
| `OE aborted` and other noise in logs | not tried | No answer is affected. |
| dependencies 6: the WAL's wrapper, the downgrade check; record's three leads on broadcasts; adopters 5 (EVM receipts on a pruned node) | not tried | See the other leads. |
| F4-4 | not a bug | Read: lab/rehearsal/daemon/describe.go turns `[api]` off for `--daemon`, and the recorder then falls back to RPC. |
| F4-6: 832 undocumented errors | not a bug | CometBFT's error for a pruned block. transactions.md now lists it. |
| F4-6: L+1 never read | not tried | |
| Issue 49's oracle | done | `TestEveryAnswerIsAnUnmodifiedNodesOrATrueRefusal`: 1,304 questions, moving and stalled, from the registries of RPC routes and services, by gRPC, REST and `abci_query`. About a third compare two errors, since the chain has no IBC traffic or proposals. Routes about the node itself, `GetLatest*`, `Simulate` and `check_tx` are left out, and state is asked at named heights. It showed no new bug: the differences were documented (-1 sizes) or CometBFT's own (no proof for a pruned block). |
| K16: one budget | fixed | `TestAllowancesDoNotAddUpOverManyAddresses`. The strangers' scenarios were not rerun. |
| K16: Multipath TCP | fixed, unseen | The kernel here has it off, and that was left so. `TestListenersTakeAFilterWhereTheKernelHasMultipathTCP` checks Go's choice only. |
| K16: a stranger that is first with a vote | open | No attempt. `TestOneTrueVoteBuysAStrangerNoFlood` |
| K16: writes charged whatever their size; floods of gRPC and REST | not tried | |
| S11: a module's `abci_query` holds up blocks | fixed | `TestAStandardNodeCommitsBlocksDuringAModulesQuery` |
| S11: simulations, gas-only bounds | open | The marked test is unchanged. |
| F4-17 | not a bug | Read: only the chain's own code can leave events unread, and cosmos/evm's `RPCStream.start` always reads or unsubscribes. Dropping them would break Q-9. adopting.md now says so. |
| inputs/LEADS.md | not tried | limits.md has bounds for large simulations and websocket messages, and only the scripts inputs/2 and 4 were rerun, and are clear. |
| Memory after 34 minutes | not a bug | 32 minutes at 180 payments a second, live heap at 8, 16, 24 and 32 minutes. Standard on IAVL: 553, 803, 868, 909 MB. The SDK's `start`: 512, 1,131, 819, 842. Both are IAVL's cache filling. Fast and chunked: 85, 124, 141, 149, mostly `recent.Map`s, which are bounded but were not yet full. |
| M40's test | fixed | It was less strict: `header_by_hash` said null. The route now finds the copy, and the test asks it. |
| S14's test | not a bug | It runs the daemon's command, and fails when the call is taken out of that. |
| answers5/1 (V127): `/status` at a slow commit | fixed | `TestStatusWaitsForTheQuorumOnABlockThatWasSlowToCommit`. The script: 0 of 180 rounds. |
| answers5/2 (V128): simulations wait for a quorum that has gone | fixed but for the first block, which waits for safety | `TestAQuorumThatHadTimeAndDidNotComeIsNotWaitedForAgain`. The script: 1 of 241 held, for 5 s. |
| answers5/3 (V129): `check_tx` keeps its turn | fixed | `TestChecksThatWaitForAQuorumHoldUpNoQuery`. The script: 0.01 s at most. |
| What V11's proof leaves out (V130) | open | The assumption is narrowed. Going by the latest server was tried, and lets one fast server silence a node. Nothing was tried for validators. `TestASteadyDelayIsSeenThroughASlowClockWhereverSomethingCouldShowIt` runs the clock's model only, in which a validator differs just by its address. |
| Gaps in J32's marked test | fixed; J32 stays open | `TestANodeServesNoResultThatTheValidatorsDoNotHave`, `TestBehindAStockValidatorNoSimulationUsesAWrongState`, on real processes, each with a right node as control |
| V15 with a dead second server | open | Read: `agreed` passes over silent servers. The README's row is widened. |
| `Finder.LookUp` does not wait | not tried | Read: it refuses, and denies nothing. |
| `Witness.Attach` sets `signed` for a fetched state | not tried | Read: V128 bounds that to one slow block. |
| `/app/simulate` across a block; service queries one at a time; K16's charge for held work; simulations refused in a stall with half unmodified | not tried | |
| No test that `node.run` calls `ListenByPlainTCP`; the timing of `TestCodeZeroOutlivesARiseInTheValidatorsPrice`; node.md's sentence on 0.2.0 | not tried | |

### Data

| Item | End | Evidence |
|---|---|---|
| A repair sets its data aside before it has the snapshot (T94) | fixed | `TestARepairThatGetsNoStateGoesBackToTheDataThatTheNodeRanOn`. It goes back if no state comes. A replay from genesis, and a wrong state, still set aside first; nothing is deleted. |
| A failed sync passes for saved (T95) | fixed | `TestACommitWhoseSyncFailedIsSavedByTheNextStart`, on a model of the disk. The consensus log is rewritten too, with no test. |
| A rollback of L+1 overwrites the copy of L (T96) | fixed | `TestRollbacksKeepEveryBlockThatChangesTheSetUntilItIsStoredAgain`. Two rollbacks were not run on real processes. |
| `init` writes defaults and then fails | fixed earlier | T80, `TestInitChangesNothingInAHomeThatHasData` |
| A returned `tx_index.db` has an unconfirmed block (T97) | fixed | `TestARepairReturnsNoUnconfirmedBlockOfCometBFTsIndex` |
| The archive's packets have an unconfirmed block | not a bug | By reading: `Archive.dropUnvouched` drops all above the last confirmed block. |
| `snapshots dump` of a wrong height | fixed earlier | T81; `checkSnapshot` calls `checkNotRefuted`. |
| M42: never asks again (J47) | fixed | `TestAJoinerThatWasToldThatHeadersHadExpiredAsksAgain` |
| An unmounted `db_dir`; operator5/2 (T98) | fixed | `TestANodeKeepsItsStateWhileTheDiskOfItsDBDirIsNotMounted`. The script: not shown, one run. |
| A reset archive does not replay (T99) | fixed | `TestAnArchiveThatIsResetReplaysTheChain` |
| The new program before its `halt-height`; operator5/1 (T100) | fixed | `TestANodeThatGotTheNextProgramTooSoonGoesOnWithTheFormer`. `TestAFullNodeThatGotTheNextProgramTooSoonKeepsEveryBlock` was not run without the fix. The script: not shown, one run. |
| A repair passes `halt-height`; operator5/5 (T101) | fixed | `TestARepairInstallsNoStateFromBeyondTheHaltHeight`, not run without the fix. The script: not shown, one run. |
| `join` saves variables (J48) | fixed | `TestJoinSavesNoVariable` |
| `join --pruning nothing`, then `start` | fixed earlier | T79 |
| EMFILE or ENOENT on a table | fixed earlier | By reading: T64 and T65; `database.check` returns no failed read. |
| Snapshots' chunks are not synced | fixed for a stall | A dropped snapshot no longer counts as held, so T93's is made. No test of its own. |
| A power cut leaves folders in `kept/` | narrowed | The stamp is now synced. No test. A cut just as a database opens still leaves one. |
| Snapshots fail after an older backup is restored | not a bug | The SDK's `Manager.Create`, as on an unmodified node. T93's snapshot is not bound by it. |
| Snapshots fail after one failed write of `metadata.db` | not tried | The SDK opens that database itself. T93's snapshot does not use it. |
| `indexer = "null"`: an empty search for a cleared send | not tried | See under answers. |
| `dropLeftovers`, and a stock binary that meets old evidence | not tried | By reading, it still deletes those headers. |
| `snapshots export --height 5` with pruning only as a flag | not tried | |
| `[changeover]` ignores variables; no dial over a 1 s round trip; `init --default-denom umer` | not tried | |
| F4-11: a large index, a real wasmd joining, an older binary after a power cut, wide searches after an export to height 1 | not tried | Homes with IBC traffic and in mid-repair held in the test of the operator's tools. |
| Pruning during a 15 s cut strands configured peers (record5) | not tried | By reading: a lost peer's need lapses after 15 s (`needLife`), and those validators kept 20 blocks. |
| F4-12 | not tried | A rollback after a kill under load held in the test of incidents. |
| F4-16: `name-clients` and broken UTF-16 (T102) | fixed | `TestAFileWithHalfACharacterIsRefused` |
| F4-16: `start --check` rewrites files | not a bug | `SaveAsUTF8` changes only the encoding, atomically, of a file that no node could read. |
| N8: one liar under two names | fixed | `TestOneNodeUnderTwoNamesInSwarmPeersCannotAlterAnExtension` |
| N8: two liars | open | The argument is in its journal file. Marked: `TestTwoConfiguredPeersCannotAlterAnExtensionThatDoesNotCheckItself`. Signatures by a third of the power were not built. |
| N8: the wasm cache in a stall | fixed | `TestANodeInAStallDiscardsCompiledCodeThatIsDamaged`. The gap until the next reading is unavoidable, and stays in trust.md. |
| N9, K4-10: blocks that another binary replaced and pruned | fixed | `TestNothingIsServedOfBlocksThatAnotherBinaryHasReplacedAndPruned` |
| K4-10: an old index beside a new `state.db` | fixed | `TestAnOldIndexThatIsPutBesideNewerResultsIsChecked` |
| N9: pruned blocks of `tx_index.db` | open | To refuse them would hide every adopting chain's history; not built. Marked: `TestNothingIsServedOfAWrongExecutionInCometBFTsIndexWhoseBlockIsPruned`. |
| K4-9 | fixed | `TestNoCheckpointKeepsAValueThatChangedInMemory` |
| T93 | fixed | `TestANeededValidatorGetsAStateAfterAnUpgradeFromAPeerOnIAVL` |
| J33 | open, no new attempt | Past `trust_period` no safe fix exists. Headers from peers were not built. |
| T20 | open, no new attempt | A plan that no state has cannot be verified. Writing the name without loading the state was not tried. |
| The tests of J33 and T77 | made stricter | They fail if the node is ever ready, or answers, from before the upgrade. They still let it try. |
| An export under the same id (J49) | advice fixed; the wait is meant | To obey the file is J45's hole. The log and the manual now give every step. |
| A standard node turns fast | fixed earlier, for `index.db` | `TestAFastNodeSearchesOnlyWhatItHasNotPrunedBelowAGap`. A fast node does not read `tx_index.db`, and refuses there. |
| K4-28: `join` logs an error | fixed | `TestAJoinerLogsNoErrorForASnapshotThatIsTooNew`. CometBFT's own lines, such as `SendTimeout`, remain. |
| K4-28: the adopter's `init` | fixed | `TestTheDaemonMakesAGenesisFileWithAValidator` |
| K4-28: `go install`; Docker's 10 s | not a bug | Go's rule on `replace`, and the supervisor's setting. deploy/README.md gives both. |
| Contradiction 16 | fixed | joining.md, and the comment on `skip-after-txs` |
| The full disk's test in CI (T103) | fixed | `TestAFullDiskEndsTheNodeAndLosesNothing`, unchanged. T95's rewrite resolved `/proc/PID/root` by its text. |
| data5/7 (T104) | fixed | `TestARepairKeepsTheLastBlockOfCometBFTsIndexIfTheNodeWentOn` |
| data5/1 (T105) | fixed | `TestAnIndexThatIsTurnedOffAndOnStaysThoughResultsAreDiscarded`. A kept index still cannot be joined to a new one. |
| data5/3 (T106) | fixed | `TestANodeWithADBDirStartsAfterAReset` |
| data5/5 (T107) | fixed | `TestAnUnmodifiedNodesHomeIsRefusedWithoutItsDBDir` |
| data5/2 (T108) | fixed | `TestAResetArchiveReplaysTheChainAfterARestart` |
| data5/4 (J50) | fixed | `TestJoinSavesNoVariable`. Variables for pruning and the trusted block are still saved. |
| data5/6 (T109) | open, no fix built | Marked: `TestAResetArchiveWaitsForThePeerThatHasEveryBlock`. Its script still shows it. |
| data5/1-5, 7; operator5/1, 2, 5 | not shown | All ten controls pass too. |
| operator/2, 3, 5, 6, 9, 10, user/7, power/4, incidents/3 | not shown | |
| The other leads of data5/LEADS.md | not tried | |

### The EVM

| Item | End | Evidence |
|---|---|---|
| V140, clients5/5 | fixed | `latest_receipts` |
| V141, clients5/6 | fixed | `failed_payment` |
| V142, clients5/7 | fixed | `ecrecover` |
| V143, "earliest" and `eth_getProof` (leads 2, 3) | fixed | `tags` |
| A replaced transaction ran once on v0.6 (lead 1) | not tried | Seen once by the tester, with no fault. It is the pool's |
| `null` after a restart in a stall (lead 4) | not tried | The tester gives it V105's cause |
| Replaced transactions stay in custody; `ErrNonceLow` taken for a yes (leads 5, 6) | not tried | The pool's |
| `cumulativeGasUsed` in `eth_getTransactionReceipt` is only that transaction's gas | not tried | Read in cosmos/evm's `ReceiptsFromCometBlock`, both versions |
| `"safe"` is refused wherever a number or hash is taken | not tried | Read in cosmos/evm's `decodeFromString` |
| V144, evm5/4 | fixed | `tracers` |
| V145, evm5/6 | fixed | `first_proof` |
| V146, txs5/6 | fixed | `cumulative_gas` |
| V147, evm5/1 | open, no fix tried | `TestAReplacedPaymentDoesNotRun`, on 0.54 only (3 of 3 finished runs; a fourth was cut off by the command's timeout). On 0.53 it showed in 0 of 2 runs, and in 1 of 1 with quick blocks |
| V148, evm5/2 | open, no fix tried | `TestANewHeadHasItsBlocksHash` |
| V149, evm5/3 | open, no fix tried | `TestPruningDoesNotChangeABlocksMiner`. An error would refuse all older blocks; the latest state can name another operator |
| V160, evm5/5 | open, no fix tried | `TestANodeThatDiscardsResultsNumbersLogsAsOthersDo`. The disagreement came with V141's fix |
| V161, txs5/4 | open, no fix tried | `TestARestartedNodeDoesNotSayThatItsPoolIsEmpty` |
| The five leads of evm5 | not tried | |

### Memory, in MB against a cap of 5,240

| Item | End | Evidence |
|---|---|---|
| bounds5/1, and small unread gRPC answers (S30) | fixed | TestOnlyUnreadAnswersOfReflectionAreRefused, TestSmallUnreadAnswersTakeRoom; 1,413 and 953 |
| bounds5/6 (S31) | fixed | rpc/largemessages_test.go; 1,927, padded 1,885 |
| bounds5/2 (S31) | fixed | TestAPrivateWebsocketsLargeMessageWaitsForATurn; 1,228 |
| No slack below the manual's figure (S32) | fixed | TestGosLimitLeavesSlackBelowTheManualsFigure |
| bounds5/3, 4, 5 (S33) | open | The scripts pass, but only at Go's limit: 4,930 (by gRPC 4,983), 4,933, 4,997. block_results by websocket: 3,921. The marked test shows 4 only. |
| Lead: REST gets 503 during large searches | open | Seen again; in S33's row. No fix tried. |
| Leads: a page of 42 MB; large p2p messages stop blocks for 5 s | not tried | |

### Links and tests

| Item | End | Evidence |
|---|---|---|
| C23: `name-clients` chooses an outsider's pair | not a bug | By argument, in its entry. It is now one of the assumptions. |
| A gas price that only the endpoint takes | fixed earlier | C67 |
| Evidence from before an endpoint joined | fixed earlier | C64 |
| At its cap, a courier said that nothing more is paid for | fixed | The words, and the manual's table. No test. |
| Many refused messages may starve later ones; Hermes in pull mode; Hermes drops a batch after a redundant relay | not tried | |
| F4-2: a nil pointer in a counterparty | not ours | Its stack was read in a run of `rival-relayers`. It is a stock node's simulation between a block's execution and its commit, which `ranMidBlock` already tries again. |
| F4-2: `leveldb: closed` in stock sentries | not tried | |
| F4-18: the audit passes a record that lacks its last spot checks | fixed before 0.2.0 | U18, `readyNodesWereAsked` |
| F4-3, F4-5, F4-7, F4-13, F4-14, F4-15 | not tried | F4-3, F4-14 and F4-15 are about speed. |
| K4-20, K4-25 | left | They are only about speed, and docs/figures.md has them. |
| K4-21, D6, D7, K14's six benchmarks | not tried | They need many machines, or long runs. |
| V13 | not settled | See `full-mempools` above. |
| D1 | fixed earlier | K4-3 |
| D4 | fixed | K7, G49, J18, F23 and M12 have marked tests again. G18 is fixed, and V11 as far as it can be. |
| D8: the upgraded consumer's rewards | test added | `upgradeConsumer` requires that all but the tax has been paid out. It passed on SDK 0.54. |
| D8: the flood of gRPC and REST; a query behind a crowd | not tried | |
| D11 | test added | `TestAPatchedFileLevelsOff`. The margins of `backlog.toml` and of two state-sync tests are unchanged. |
| D12 | run once | H6. The run's many failures were not read, so it is no pass. CI still leaves `node` out. |
| D13 | not a bug | CI prints each test that skips, and none of the three did. |
| J1, G15, T2, A21, V51, F14 | not ours | docs/known-issues.md lists them as unreported. |

### Other leads

| Item | End | Evidence |
|---|---|---|
| adopters 3: a send restriction halts a consumer (V150) | fixed | `TestAFeeInARestrictedTokenDoesNotHaltAConsumer`, `TestATreasuryPassesOverATokenThatItMayNotHold`. x/distribution's own turn and `PassOn` still fail, as on an unmodified chain. |
| connectors: refused messages starve later ones (V151) | fixed | `TestManyRefusedPacketsDoNotStarveALaterOne` |
| dependencies 6: the downgrade check (V152) | fixed | `TestAnExecutionThatIsThrownAwayDoesNotUseUpTheCheckForADowngrade` |
| signing: `signStandIn` saves no commit (V153) | fixed | `TestTheCommitIsKeptWithAGrant`. The stall itself was not run. |
| inputs: an unknown extension passes `verify` (V154) | fixed | `TestASnapshotMustHaveJustTheApplicationsExtensions` |
| record5: pruning in a 15 s cut (V155) | open | `TestBlocksAreHeldForAPeerThatIsCutOffForHalfAMinute`, marked. No fix was tried: each peer needs its own allowance first. |
| record: a send by sequence and destination channel | fixed earlier | `TestALateRelayerFindsUnclearedPackets` requires an error for that very query. Not rerun. |
| record: advice to pass over a packet; `GetTx` after a commit | fixed earlier | V126, V123 |
| adopters 2 and 6: mixed executors; BlockSTM with depinject | fixed earlier, by reading | M20 mends both causes as each block begins. Not run with vote extensions or depinject. |
| adopters 4: the 8 s, or a flush | fixed earlier, by reading | V60. A flush was not run. |
| Hermes gets an error for a redundant relay | not tried | Deliberate and documented (one-front-end.md, transactions.md): a block can still run it, so a code would be false. The rest of its batch waits for its next clearing; with `clear_interval = 0` that may never come. |
| dependencies 6: the WAL's wrapper | not tried | By reading, speed only: without it the log syncs more, and own messages go by ordinary gossip. |
| transactions 8: `sweep`'s 2,000 and 100 | not tried | Still so, by reading. It takes that many stuck entries, which V55's open part can make. |
| adopters 5: EVM receipts on a pruned node | not tried | By reading, R4's fix does not depend on why blocks are missing. |
| adopters 7: a join in a stall, with snapshots of the last two heights | not tried | By reading, `snapshotInAStall` makes a usable one after 5 to 10 s, unless that state is pruned. That does not explain the 70 s. |
| F4-11: wide searches after an export to height 1 | not tried | By reading, a refusal and no wrong answer. R2's journal has it as a cost. |
