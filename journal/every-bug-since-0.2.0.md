# Every bug since 0.2.0

This has each bug that was known at d4857e1e, or has been found since, and that has an entry. A script made it from the entries and the README on 9 January 2027.
*Open* means that the README lists it, though a part may be fixed. Its entry then says what was tried. The scripts are those that the entry names.
Rows and leads that have no entry are in [the twenty-sixth internal review](internal-review-26.md#the-rows-and-leads).

| Bug | Scripts | State | Tests |
|---|---|---|---|
| [C23. A stranger's older clients could keep an unnamed one from the handoff header](bug-C23-clients-behind-a-strangers.md) |  | fixed | `TestAClientBehindHundredsOfAStrangersGetsTheHandoffHeader` |
| [C28. A liar on each chain can hide a courier's funds](bug-C28-a-liar-on-each-chain.md) | links5/4 | **open** | `TestALowBalanceThatCannotBeDisprovenTakesNothingThatWasSure` and 5 more |
| [C32. A false chain's handoff could use up a courier's gas for the real one](bug-C32-a-false-chains-handoff.md) |  | **open** | `TestAFalseChainsHandoffCannotUseUpTheGasForTheRealOne` and 3 more |
| [C48. A courier froze the client of a hub that had upgraded honestly](bug-C48-an-upgrade-taken-for-a-fork.md) | hubs/1 | fixed | `TestOnlyAFalseUpgradeIsReportedAsAFork` and 1 more |
| [C49. A courier let a client expire when its host's blocks were slower than the clock drift](bug-C49-always-too-new.md) | connectors/6 | fixed | `TestAHostWhoseLastBlockIsOlderThanTheDriftIsServed` |
| [C50. An endpoint that answered was taken for a healthy one](bug-C50-an-endpoint-that-only-answers.md) | connectors/2, connectors/3, connectors/4, hubs/4 | fixed | `TestAStuckEndpointDoesNotHideThatAClientIsExpiring` and 2 more |
| [C51. A courier could not update an upgraded client if stake had moved](bug-C51-an-upgraded-client-never-updated.md) | ibc/2 | fixed | `TestAnUpgradedClientIsUpdatedThoughStakeMoved` |
| [C52. After a recovery, a courier reported a fork from an expired header](bug-C52-a-report-from-an-expired-header.md) | ibc/7 | fixed | `TestAForkIsReportedFromAHeaderThatHasNotExpired` |
| [C53. After a new chain id, a courier said `unreachable` at every block](bug-C53-a-handoff-of-a-former-id.md) | ibc/6 | fixed | `TestAHandoffThatNoEndpointGivesIsNoRiskAndHidesNoLaterOne` |
| [C54. On a connection that Hermes had opened, forgers with under two-thirds went unpunished](bug-C54-a-client-that-cannot-punish.md) | ibc/5 | fixed | `TestNoConsumerIsDraftedOnAClientThatLetsForgersGoUnpunished` and 1 more |
| [C55. A message that kept failing showed no risk](bug-C55-a-stranded-packet-shows-no-risk.md) | connectors/5 | fixed | `TestARefusedPacketIsARiskUntilItIsCarried` |
| [C56. Old packets whose events were gone kept new ones from being rescued](bug-C56-old-packets-take-every-search.md) | connectors/7 | fixed | `TestEventsThatAreGoneDoNotTakeEverySearch` |
| [C57. One wrong date kept a courier's budget from renewing](bug-C57-a-budget-dated-ahead.md) | power/5 | fixed | `TestWhatWasSpentUnderAFutureDateCountsForOneDay` |
| [C58. A courier dropped the evidence from a chain's time as a stock consumer](bug-C58-a-stock-consumers-evidence.md) | hubs/2 | fixed | `TestEvidenceFromAStockConsumersTimeIsCharged` |
| [C59. Rewards in a voucher never reached the provider's validators](bug-C59-rewards-in-a-voucher.md) | hubs/3 | fixed | `TestAVoucherIsNamedOnTheProviderByItsWholePath` |
| [C60. A cancelled plan left false risks behind](bug-C60-risks-of-a-cancelled-plan.md) | hubs/7 | fixed | `TestTheConsumerOfACancelledPlanIsNoRisk` |
| [C61. `status` and `doctor` overstated what a set could spare](bug-C61-power-to-spare.md) | known/1, known/K4-8 | fixed | `TestTheMarginIsInWholeValidatorsAndUnknownInAStall` and 1 more |
| [C62. Behind a rate limit, a courier never delivers L](bug-C62-servers-that-limit-their-callers.md) | user/4 | fixed | `TestWorkOfSeveralCallsGetsThroughAServerThatLimitsItsCallers` |
| [C63. After the chain has left, a provider's validators can forge headers above L unpunished](bug-C63-forgeries-after-leaving.md) | ibc/3 | **open** | `TestAProviderCanVerifyTheReportOfAForgeryAboveAHandoff` |
| [C64. A courier silently skips evidence from before its endpoint joined](bug-C64-evidence-below-an-endpoints-blocks.md) | hubs/5 | fixed | `TestEvidenceBelowAnEndpointsBlocksIsChargedOrReported` and 1 more |
| [C65. A lagging spare on each chain stopped rescue](bug-C65-lagging-spares.md) |  | fixed | `TestALinkIsKeptThroughPoorEndpoints` and 1 more |
| [C66. A stuck spare had the handoff's header paid for again and again](bug-C66-a-header-paid-for-again.md) |  | fixed | `TestAStuckSpareDoesNotHaveAHeaderPaidForAgain` |
| [C67. A courier was stuck behind its own cheap transaction](bug-C67-stuck-behind-a-cheap-transaction.md) | record3/5 | fixed | `TestATransactionThatNoBlockTakesFreesItsSequence` |
| [C68. A courier took its own refunds for a rival's work](bug-C68-refunds-taken-for-a-rival.md) | record3/8 | fixed | `TestRefundsOfExpiredPacketsAreNoSignOfARelayer` |
| [C69. A lagging endpoint got only expired transactions](bug-C69-expired-when-signed.md) | links3/1 | fixed | `TestAnEndpointThatLagsByALifetimeGetsNoExpiredTransaction` |
| [C70. A limit by the minute was never paced](bug-C70-a-limit-by-the-minute.md) | links3/2 | fixed | `TestAnAllowanceByTheMinuteIsSpreadOverIt` |
| [C71. A limited spare held up a good endpoint](bug-C71-a-limited-spare.md) | links3/3 | fixed | `TestALimitedEndpointIsWaitedForOnlyIfItIsNeeded` and 1 more |
| [C72. A mute endpoint shut out a lagging one](bug-C72-a-mute-endpoint-beside-a-lagging-one.md) | links3/4 | fixed | `TestATransactionIsOfferedToAnEndpointThatIsBehind` |
| [C73. `block_search` denied a packet that a block had sent](bug-C73-block-search-denied-a-packet.md) | links3/5 | fixed | `TestARelayersSearchForAnOldAcknowledgementDoesNotFail` |
| [C74. Fifty packets that a node lacks stop Hermes](bug-C74-fifty-packets-that-the-node-lacks.md) | links3/6 | **open** | `TestHermesGetsPastManyPacketsThatTheNodeLacks` |
| [C75. Some keys that a server quoted were still printed](bug-C75-keys-quoted-alone.md) | links3/7 | fixed | `TestALabelOrAShortPasswordThatIsQuotedAloneIsNotShown` |
| [C76. A committed transaction was called passed over](bug-C76-committed-yet-passed-over.md) | links3/8 | fixed | `TestATransactionThatRanUnseenIsNotCalledPassedOver` |
| [C77. The first minute's allowance is used at once](bug-C77-the-first-minutes-allowance.md) | links3/2 | **open** | `TestTheFirstMinutesAllowanceIsSpreadOverIt` |
| [C78. Rival couriers can both pay for one message](bug-C78-a-slow-leader-and-a-rival.md) |  | **open** | `TestWithNoRelayerCouriersSettleEverythingAndPayForItOnce` and 2 more |
| [C79. In a halt, a courier signed the same work again every minute](bug-C79-paid-again-in-a-halt.md) |  | fixed | `TestWorkIsSignedOnceWhileItsChainIsHalted` |
| [C80. An endpoint that lagged by seconds had a header paid for again](bug-C80-a-header-paid-for-behind-a-lag.md) |  | fixed | `TestASpareThatLagsALittleDoesNotHaveAHeaderPaidForAgain` |
| [C81. No packet was rescued through an endpoint that trailed a busy client](bug-C81-an-endpoint-trails-a-busy-client.md) | clients5/3 | fixed | `TestAPacketIsRescuedThroughAnEndpointThatTrailsABusyClient` |
| [C82. Packets were stranded if every search timed out](bug-C82-searches-that-time-out.md) |  | fixed | `TestAPacketIsCarriedThoughEverySearchTimesOut` |
| [C83. A search for a forged event stayed for good at a block that could not be read](bug-C83-a-search-stuck-at-a-block.md) |  | fixed | `TestASearchGetsPastABlockThatCanNeverBeRead` |
| [C84. Two couriers overwrote each other's spending file](bug-C84-two-couriers-and-one-file.md) |  | fixed | `TestTwoCouriersCannotShareASpendingFile` |
| [C85. After a new chain id, evidence was dropped in silence](bug-C85-evidence-after-a-new-id.md) |  | fixed | `TestEvidenceThatTheProviderCannotVerifyAfterANewChainIDIsARisk` |
| [C86. The doctor saw power to spare where one more loss would stall, and blamed a long hold on the source](bug-C86-the-doctors-margin-and-a-long-hold.md) |  | fixed | `TestEachRuleFindsItsOwnTroubleAndNoOther` and 1 more |
| [C87. One answer that listed a validator twice crashed a courier](bug-C87-a-validator-listed-twice.md) |  | fixed | `FuzzValidatorList` |
| [C88. A spare that lagged by under 30 s stopped rescue for its turn](bug-C88-a-spare-that-lags-by-seconds.md) | clients5/2, links5/2 | fixed | `TestALagOfSecondsCostsAnEndpointItsTurnsForMinutes` |
| [C89. Behind a limit that says 503, a courier never delivered L](bug-C89-a-limit-that-says-503.md) | clients5/4, links5/1, links5/3 | fixed | `TestStatus503SlowsOnlyTheCallThatMetIt` |
| [C90. With a `db_dir` elsewhere, the doctor missed a full disk under the state](bug-C90-the-doctor-measured-one-disk.md) | operator5/4, links5/5 | fixed | `TestEachOfAHomesDataFoldersIsCountedOnce` |
| [D2. `make planted` failed on `late-code`](bug-D2-a-pin-raced-the-joiners.md) | known/D2 | fixed | See the entry |
| [D3. A marked test could not fail](bug-D3-a-mark-that-could-not-fail.md) |  | fixed | `TestAMarkHoldsForNothingElse` |
| [F23. A copy could burn a payment's fee](bug-F23-a-copy-takes-its-place.md) |  | **open** | `TestAPaymentGetsNoCodeBecauseOfItsCopy` and 5 more |
| [G18. A remote signer that lost its whole machine cannot always help to end a stall](bug-G18-no-warrant.md) |  | fixed | `TestARemoteSignerThatLostItsMachineBetweenHeightsHelpsToEndAStall` and 5 more |
| [G42. A node that takes over from a standby during a stall is not heard](bug-G42-a-failback-in-a-stall.md) |  | fixed | `TestANodeThatIsNotHeardInAStallSaysWhy` and 8 more |
| [G49. A validator that comes back beside its spare does not always fall silent in time](bug-G49-a-twin-in-step.md) | signing/G49, signing2/1, fixes8/2 | **open** | `TestAValidatorThatHungFallsSilentBesideTheSpareThatHasItsKey` and 16 more |
| [G51. A validator that was wiped just after the handoff forked the chain](bug-G51-wiped-with-no-recent-vote.md) | signing/8 | fixed | `TestAKeyCountsAsLostUnlessItsHomeHasAllOfItsHistory` and 1 more |
| [G52. A key that moved with its sign state lost its lock, and forked the chain](bug-G52-a-moved-key-lost-its-lock.md) | signing/5 | fixed | `TestAKeyCountsAsLostUnlessItsHomeHasAllOfItsHistory` |
| [G53. A standby with the default timers double-signed beside a healthy holder](bug-G53-a-standby-with-a-shorter-timer.md) | signing/10 | fixed | `TestNoWaitLetsAStandbySign` |
| [G54. A standby voted ahead against another home's lease](bug-G54-a-standby-voted-ahead.md) |  | fixed | `TestAStandbyDoesNotVoteAhead` and 1 more |
| [G55. The override failed under sudo](bug-G55-the-override-under-sudo.md) |  | fixed | `TestAnOverrideAndItsReplyCanBeReadByAnotherUser` |
| [G56. A remote signer that answered with only a time and a signature stalled the handoff for good](bug-G56-a-terse-signer.md) | user/1 | fixed | `TestATerseAnswerIsRecordedAsAsked` |
| [G57. A node kept a false warrant, and its peers dropped it as a forger](bug-G57-an-unverified-answer.md) | user/2 | fixed | `TestAFalseSignatureIsARefusal` |
| [G58. An idle standby kept a stall going](bug-G58-an-idle-standby.md) | signing/1 | fixed | `TestAStandbyThatHearsTheHolderDoesNotSpeakForTheKey` |
| [G59. Each restart of the holder doubled a standby's wait](bug-G59-a-standbys-wait-doubled.md) | signing/7 | fixed | `TestTheHoldersRestartsDoNotLengthenAStandbysWait` |
| [G60. A standby on the same signer cost the holder up to half of its votes](bug-G60-warrants-by-turns.md) | signing/6 | fixed | `TestAStandbyAsksForNoSecondWarrantWhileTheHolderVotes` and 1 more |
| [G61. With a remote signer, coming back from an unmodified node counted as lost sign state](bug-G61-back-from-stock.md) | signing/3 | fixed | `TestARemoteSignersNodeComesBackFromAStockBinaryWithNothingLost` |
| [G62. A stall does not end if a remote signer has votes that reached nobody](bug-G62-a-signer-that-is-ahead.md) | signing/9 | **open** | `TestANodeVotesThoughItsSignerHasPassedTheStep` and 2 more |
| [G63. A restart stalls the chain if a needed validator is behind a distant unmodified node](bug-G63-a-distant-stock-node.md) | signing/2 | fixed | `TestAValidatorSignsIfTheRestOfItsQuorumIsBeyondADistantStockNode` |
| [G64. With a read-only `config`, a validator withholds every precommit, and does not say so](bug-G64-a-read-only-config.md) | signing/4 | fixed | `TestAKeySignsWithAReadOnlyConfigWhoseFilesThenVouchForNothing` and 2 more |
| [G65. The doctor points a healthy standby's operator to the override](bug-G65-the-doctor-on-a-standby.md) | user/9 | fixed | `TestAStandbyOffersNoOverrideWhileTheHolderVotes` |
| [G66. A lease can move sooner than its term of eight blocks](bug-G66-a-short-lease.md) | record2/5 | fixed | `TestAPostdatedClaimDoesNotShortenALeasesTerm` |
| [G67. A set that was away for five minutes needs the override](bug-G67-a-long-outage-needs-the-override.md) | signing2/2, record3/2 | **open** | `TestASetThatWasLongAwayResumesOnceAllOfItIsBack` and 1 more |
| [G68. An upgrade from 0.2.0 in a container can stall](bug-G68-an-upgrade-in-containers.md) | signing2/3 | fixed | `TestAHomeOfTheLastReleaseWhoseP2PKeyIsLaidOutAnewIsStillTheHolder` |
| [G69. A standby on the holder's signer forgets that at a restart](bug-G69-a-restarted-standby.md) | signing2/5 | fixed | `TestAStandbyThatRestartsInAStallSignsOnlyIfItStillHasTheHoldersSigner` |
| [G70. A new validator's standby stalled the chain at L+2](bug-G70-a-standby-at-the-handoff.md) | record3/7 | fixed | `TestANewValidatorsStandbyClaimsNothingAtTheHandoff` and 1 more |
| [G71. An upgrade that halted at H stalled the new set](bug-G71-an-upgrade-at-h.md) | upgrades/6 | fixed | `TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther` |
| [G72. A kill early in the first start made the guard forget an upgrade's halt](bug-G72-a-halt-forgotten.md) | upgrades/7 | fixed | `TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther` |
| [G73. An idle standby's word counted against its key](bug-G73-a-standby-said-it-forgot.md) | record3/1, record3/4 | fixed | `TestAStandbyOffersNoOverrideWhileTheHolderVotes` and 1 more |
| [G74. After a failover, cut-off nodes served an old state as the latest](bug-G74-a-replaced-holders-pulses.md) | record3/6 | fixed | `TestAHolderLearnsFromItsSignerThatAStandbyHasVoted` |
| [G80. A stale file in the machine's memory vouched for an old snapshot](bug-G80-a-stale-memo.md) | signing3/1 | fixed | `TestAMachinesMemoryShowsARestoreAndExcusesOnlyAHalt` |
| [G81. A key signed again where the machine's memory said that it had](bug-G81-signed-again-at-the-memo.md) | signing3/2 | fixed | `TestAKeySignsOnlyAboveItsMemo` and 1 more |
| [G82. A holder that its standby had replaced vouched for an old snapshot](bug-G82-a-replaced-holder-stayed.md) | signing3/3 | fixed | See the entry |
| [G83. A long pause needed the override if `/dev/shm` was full](bug-G83-a-pause-with-no-memo.md) | signing3/4 | fixed | `TestALongPauseIsNoAbsenceThoughTheMachineHasNoMemo` |
| [G84. A holder vouches for an old height after its standby was overridden](bug-G84-an-override-beside-a-running-holder.md) | record3/6 | **open** | `TestNoThirdVouchesForAHeightThatAnOverriddenStandbyHasPassed` and 2 more |
| [G85. A standby with no warrant does not take over after an unheard prevote](bug-G85-a-standby-with-no-warrant.md) | signing3/5 | fixed | `TestAStandbyTakesOverAfterAPrevoteOfTheHoldersThatNobodyHeard` |
| [G86. A stall does not end if only the machine's memory knows of a needed precommit](bug-G86-a-precommit-only-the-memo-knows.md) |  | fixed | `TestAStallEndsThoughOnlyAMemoKnowsOfANeededPrecommit` |
| [G87. The guard believed damaged files, and took unread ones for empty](bug-G87-damaged-signing-files.md) |  | fixed | See the entry |
| [G88. A signer that restarted at a failover left its standby with no lease](bug-G88-a-signer-that-restarts.md) |  | fixed | `TestAStandbyTakesOverThoughItsSignerWasAwayWhenAskedWhoseItIs` |
| [G89. A standby kept its holder from showing that the chain had waited](bug-G89-a-standby-keeps-a-stall.md) | operator5/3 | fixed | `TestAStandbyDoesNotKeepItsHolderFromShowingThatTheChainHasWaited` and 1 more |
| [G90. A dead remote signer was not reported](bug-G90-a-dead-signer-is-not-reported.md) | operator5/5 | fixed | `TestANodeWhoseSignerIsDeadSaysSoWhileItWaits` |
| [G91. A standby cannot tell its holder's signer after a proposal or a grant](bug-G91-a-holder-lost-after-a-grant.md) |  | **open** | `TestAStandbySignsInAStallOnlyIfItsSignerHasTheHoldersVotes` and 1 more |
| [G92. With a signer that refuses by hanging up, no standby took over](bug-G92-a-signer-that-hangs-up.md) | signing5/2 | fixed | `TestASignerThatRefusesByHangingUpIsStillAskedForAWarrant` |
| [G93. A standby that shared a long outage keeps its holder from ending the stall](bug-G93-a-returned-standby-keeps-a-stall.md) | signing5/1 | **open** | `TestOverridingTheReturnedValidatorsEndsAStallThatAStandbyKeeps` and 1 more |
| [G94. The machine's memory forgot the votes of the round before](bug-G94-the-memo-forgets-a-round.md) | signing5/3 | fixed | `TestAStallEndsThoughOnlyAMemoSawTheVotesOfTwoRounds` |
| [G95. A node with a replaced warrant is not answered where nobody calls unasked](bug-G95-unheard-where-nobody-calls.md) |  | **open** | `TestANodeThatHasForgottenNothingIsAnsweredThoughNobodyCallsUnasked` |
| [G96. A halted standby of 0.2.0 took the lease from its upgraded holder](bug-G96-a-halted-standby-takes-the-lease.md) | core6/1 | fixed | `TestAClaimThatWasMadeAtAnUpgradesHaltTakesNoLease` |
| [G97. A standby of 0.2.0 passed for the holder after the upgrade](bug-G97-a-standby-inherits-the-lease.md) | core8/1, fixes8/1 | fixed | `TestAStandbyOfTheLastReleaseThatVotedInAStallIsNotTheHolder` and 1 more |
| [G99. The claim of a node that was stopped for good takes the lease](bug-G99-a-stopped-nodes-claim.md) | core8/2 | **open** | `TestOneOverrideIsEnoughThoughTheHolderWasRestartedWithNoQuorum` and 4 more |
| [H1. Block L is committed, served and lost](bug-H1-a-lone-quorum-loses-L.md) | known/K4-2, data2/2 | fixed | `TestAValidatorThatIsAQuorumByItselfWaitsForTheNextSetToo` and 1 more |
| [H2. New validators with fast clocks pass the gate, and halt the chain](bug-H2-fast-clocks-pass-the-gate.md) | power/3 | fixed | `TestANewValidatorWhoseClockIsFarFromTheChainsIsNotCounted` |
| [H3. A clock that is slow for a moment ends a node's consensus](bug-H3-a-slow-clock-ends-consensus.md) | power/2 | fixed | `TestANodeWithASlowClockFollowsAQuorumButPrevotesForNoBlockFromItsFuture` |
| [H4. One rollback by the new set destroys L](bug-H4-a-rollback-destroys-L.md) | restores/6 | fixed | `TestAHardRollbackOfTheOldSetsLastBlockDoesNotEndTheChain` |
| [H5. Setting a clock right stalled the chain](bug-H5-setting-a-clock-right.md) | power/1 | fixed | `TestSettingTheClockBackLengthensNoWait` and 1 more |
| [H6. The vouching of a block raced with the saving of its results](bug-H6-what-the-race-detector-found.md) |  | fixed | `TestTheListOfResultsIsReadBeforeTheBlockReturns` |
| [H7. A test of searches failed when a lease's claim shared its payment's block](bug-H7-a-claim-in-the-payments-block.md) |  | fixed | `TestASearchCoversTheLastBlockThatTheNodeHasShown` |
| [J18. An RPC server could give false proposer priorities](bug-J18-false-proposer-priorities.md) |  | **open** | `TestOneHonestServerShowsUpALieAboutAnyPriority` and 8 more |
| [J32. A node answers from a wrong execution until the next block is voted on](bug-J32-before-the-next-block.md) |  | **open** | `TestAQueryAtAGivenHeightIsAnsweredOverGRPCWhileTheNodeIsCatchingUp` and 6 more |
| [J33. A node that never noted an upgrade can still try genesis](bug-J33-an-upgrade-never-noted.md) | known/J33 | **open** | `TestANodeThatHasOnlyHaltedForAnUpgradeDoesNotReplayTheChain` and 3 more |
| [J46. A join by snapshot never ends on a narrow link](bug-J46-a-snapshot-on-a-narrow-link.md) | record2/2 | fixed | `TestADownloadGoesOnWhileAChunkIsComingSlowly` |
| [J47. A joiner that was told that headers had expired never asked again](bug-J47-expired-on-one-peers-word.md) |  | fixed | `TestAJoinerThatWasToldThatHeadersHadExpiredAsksAgain` |
| [J48. `join` wrote variables into `config.toml`](bug-J48-join-saves-a-password.md) |  | fixed | `TestJoinSavesNoVariable` |
| [J49. After an export under the same id, a node waited and gave the wrong advice](bug-J49-an-export-under-the-same-id.md) |  | fixed | `TestAGenesisFileCannotSwitchOffTheTrustedBlock` |
| [J50. `join` still saved variables](bug-J50-join-still-saves-variables.md) | data5/4 | fixed | `TestJoinSavesNoVariable` and 1 more |
| [J51. `join` saved the variables of its own flags](bug-J51-join-saves-its-own-flags-variables.md) | tools6/1 | fixed | `TestJoinSavesItsOwnFlagsOnlyFromTheCommandLine` |
| [J52. `join` left a `config.toml` that needed its variables](bug-J52-join-leaves-an-invalid-config.md) | tools6/2 | fixed | `TestJoinLeavesAConfigThatIsValidWithoutItsVariables` and 1 more |
| [J53. `start` lost the servers and peers that `join` had from its flags' variables](bug-J53-start-ignores-joins-variables.md) |  | fixed | `TestAHomeThatJoinedByVariablesIsResetWithoutThemAndStartedWithThem` and 1 more |
| [J54. A folder of listings no longer matched the plan that was made from it](bug-J54-a-folder-disowns-its-plan.md) |  | fixed |  |
| [K4-3. The rollback test failed now and then, by its own fault](bug-K4-3-a-flaky-rollback-test.md) |  | fixed | `TestAWrongExecutionsResultsAreNotServedAfterAStockBinarysRollback` |
| [K4-4. A code was final only for one version](bug-K4-4-final-for-one-version.md) |  | fixed | `TestBytesThatTheNextVersionMayRunGetNoCode` |
| [K4-9. A checkpoint could keep a value that had changed in memory](bug-K4-9-checkpoints-not-hashed.md) |  | fixed | `TestNoCheckpointKeepsAValueThatChangedInMemory` |
| [K4-13. On SDK 0.54, a vote's time can halt the chain](bug-K4-13-a-blocks-time-on-sdk-054.md) |  | **open** | `TestOneValidatorOfFourCannotDateABlock` |
| [K4-14. A warrant of any age rotates a listed key](bug-K4-14-an-old-warrant-rotates-a-key.md) |  | fixed | `TestAListedKeyIsNotRotatedByAWarrantOfLongAgo` and 1 more |
| [K4-15. A revoked key still uses up sequences](bug-K4-15-a-revoked-key-uses-sequences.md) |  | fixed | `TestAKeyThatTheAnteHandlerHasRevokedUsesUpNoSequence` |
| [K4-16. Anyone could spoil a round in every 100 blocks](bug-K4-16-a-spoiled-round.md) |  | fixed | `TestNobodyCanSpoilARoundOfAChainWhoseProposalsMeetTheAnteHandler` |
| [K4-17. An endpoint's key is printed](bug-K4-17-keys-printed.md) | known/K4-17 | fixed | `TestNoPartOfAPasswordWithASlashIsShown` and 2 more |
| [K4-18. Every key rotation was read in every block](bug-K4-18-every-rotation-is-read.md) |  | fixed | `TestABlockReadsNoMoreForEachRotationOfAMember` and 1 more |
| [K4-19. Old proposers can choose among a follower's candidates](bug-K4-19-proposers-choose-the-candidates.md) |  | **open** | `TestProposersCannotChooseAmongTheCandidatesAtTheSwap` |
| [K4-22. An update that lacks a live quorum is applied after `max_hold`, and stalls the chain](bug-K4-22-a-held-update-stalls.md) | known/K4-22 | fixed | `TestAnUpdateThatWouldStallTheChainStaysHeld` and 1 more |
| [K4-24. One client's gaps make an idle node refuse others](bug-K4-24-gaps-count-as-overload.md) | known/K4-24 | fixed | `TestAWaitForAPredecessorIsNoSignOfOverload` |
| [K4-26. One flipped bit in a small file stops a node](bug-K4-26-small-files-have-no-checksum.md) | known/K4-26, operator/6 | fixed | `TestAFlippedBitIsNotTakenForANewerFormat` and 2 more |
| [K4-27. `status`, `doctor` and `export` panic on garbled answers](bug-K4-27-tools-panic-on-garbled-answers.md) | known/K4-27 | fixed | `TestAnAnswerThatLacksAnAmountCausesNoPanic` and 1 more |
| [K4-28. Four small things in plain use](bug-K4-28-four-small-things.md) |  | fixed | `TestAJoinerLogsNoErrorForASnapshotThatIsTooNew` and 1 more |
| [K5. Standard nodes that are short of cores starve senders and relayers](bug-K5-few-cores.md) |  | **open** | `TestStandardNodesOnFewCoresStarveNoSenderAndNoRelayer` |
| [K7. A set that was restored whole, and cut off, forked](bug-K7-restored-whole.md) | signing/K7, signing2/4 | **open** | `TestASetRestoredFromCopiesOfItsHomesDoesNotSignTwice` and 18 more |
| [K8. Behind stock nodes, a stall can need an operator](bug-K8-stock-sentries.md) |  | **open** | `TestAWipedValidatorBehindStockSentriesHelpsToEndAStall` |
| [K13. Hermes alone left acknowledgements undelivered](bug-K13-hermes-alone.md) |  | **open** | `TestHermesKeepsUpWithAQuickChain` and 1 more |
| [K15. A great backlog can outlast the drain](bug-K15-backlog.md) |  | unmarked in 0.4.0 | `TestALateRelayerOnFewCoresSettlesAGreatBacklog` |
| [K16. Strangers overwhelm sentries that are short of cores](bug-K16-strangers-on-few-cores.md) |  | **open** | `TestSentriesOnFewCoresPassOnVotesAndPaymentsAmongStrangers` and 4 more |
| [M12. The gate stays shut if the first proposers are absent and the old set's power is under 100](bug-M12-a-small-set-cannot-hand-over.md) | known/M12 | fixed | `TestAnOldSetOfLittlePowerHandsOverThoughTheFirstProposersAreAbsent` and 2 more |
| [M12. Dead members of both sets keep the gate shut once the cap is used up](bug-M12-dead-in-both-sets.md) |  | **open** | `TestDeadMembersOfBothSetsDoNotKeepTheGateShutOnceTheCapIsUsed` |
| [M18. One proposal crashed every node of ours](bug-M18-nested-junk.md) | inputs/1 | fixed | `TestNoJunkIsReadThatTheSDKWouldRefuseUnread` and 2 more |
| [M19. One valid payment split nodes by their `max-txs`](bug-M19-a-mempool-decides-a-result.md) | transactions/7 | fixed | `TestNoSettingOrKindOfNodeDecidesAResult` |
| [M20. BlockSTM split a chain in three ways](bug-M20-blockstm.md) | adopters/1 | fixed | `TestNoSettingOrKindOfNodeDecidesAResult` |
| [M21. A fast node's payments were missing from the block's gas](bug-M21-the-blocks-gas.md) | adopters/2 | fixed | `TestNoSettingOrKindOfNodeDecidesAResult` |
| [M22. On SDK 0.54, a cancelled optimistic execution stopped consensus](bug-M22-a-cancelled-execution.md) |  | fixed | `TestABlockIsDecidedAfterTheNodeHasProposedAnother` |
| [M23. A staking parameter halted a consumer](bug-M23-parameters-halt-a-consumer.md) | sources/8 | fixed | `TestNoParameterFailsABlockUnderAnySource` |
| [M24. One parameter freed the old stake, and the offence was dropped](bug-M24-bond-denom-frees-the-stake.md) | sources/7, chain2/2 | fixed | `TestTheStakingCoinCannotBeChangedFromUnderTheOldStake` and 2 more |
| [M25. The shed cap filled up again, until 4% signed alone](bug-M25-the-shed-cap-refills.md) | sources/1 | fixed | `TestStakeThatLeavesMakesNoRoomUnderTheShedCap` and 2 more |
| [M26. Strangers with 0.1% of a hub's stake took every seat of its follower](bug-M26-strangers-take-a-follower.md) | chain2/3, chain2/1, known/K4-11 | fixed | `TestStrangersCannotClaimKeysThatHaveMorePowerThanTheirStake` and 9 more |
| [M27. The chain did not check a client's proof specs](bug-M27-proof-specs.md) |  | fixed | `TestAClientThatChecksProofsByOtherRulesProvesNothing` |
| [M28. A forger disarmed the report of its own fork](bug-M28-a-forger-disarms-the-report.md) | ibc/1 | fixed | `TestAForgerWhoShortensTheTrustingPeriodSeatsNobody` and 1 more |
| [M29. Seats went on moving to a forged set after the client was frozen](bug-M29-steps-after-a-fork.md) | ibc/7 | fixed | `TestAForkThatIsReportedLateMovesNoMoreSeats` and 1 more |
| [M30. After an export, absent proposers were passed over in seconds](bug-M30-an-export-cuts-the-wait.md) | sources/4 | fixed | `TestARestartFromAnExportDoesNotShortenTheWaitForAbsentProposers` |
| [M31. A key that signed twice in its early seat went unpunished](bug-M31-an-early-seat-signs-twice.md) | sources/6 | fixed | `TestAKeyThatSignsTwiceInItsEarlySeatIsStruckOff` |
| [M32. An export of an older state claimed to be migrated](bug-M32-an-export-claims-to-be-migrated.md) | restores/7 | fixed | `TestAnExportOfAStateThatIsNotYetMigratedIsMigratedAtItsImport` |
| [M33. With `--trace`, a joiner of a chain without IBC never became ready](bug-M33-trace-keeps-a-joiner-waiting.md) | adopters/6 | fixed | `TestAMissingModuleIsKnownThoughErrorsHaveTraces` |
| [M34. The gate misses a run of absent proposers that spans the end of their order](bug-M34-a-run-wraps-round.md) | sources/3 | fixed | `TestARunOfAbsentProposersIsSeenAcrossTheEndOfTheOrder` |
| [M35. A restart from an export of the old set's last block drops the handoff bonus](bug-M35-an-export-drops-the-bonus.md) | sources/5 | fixed | `TestARestartFromAnExportOfLPaysTheBonus` |
| [M36. A plan that drops a reward denomination keeps from the provider what it had earned](bug-M36-pay-is-stranded.md) | sources/2 | fixed | `TestAProviderIsSentWhatItHasEarnedInACoinThatANewPlanDrops` and 1 more |
| [M37. After a restart from an export with a report in flight, a provider punishes no more downtime](bug-M37-an-export-blocks-reports.md) | hubs/6 | fixed | `TestARestartFromAnExportRemembersTheReportThatIsTravelling` |
| [M38. A provider's validator that is shed is still paid in full](bug-M38-the-shed-are-paid.md) | hubs/8 | **open** | `TestAProviderIsNotPaidForAValidatorThatIsShed` and 1 more |
| [M39. `query-gas-limit` also limited the node's own queries, so it never became ready](bug-M39-query-gas-limit.md) | user/3 | fixed | `TestTheClientsLimitOfGasDoesNotKeepAJoinerFromBeingReady` |
| [M40. A restart from an export at height 1 loses the handoff header](bug-M40-height-one-loses-the-header.md) | ibc/8 | fixed | `TestTheHandoffHeaderOutlivesARestartAtHeightOne` |
| [M41. A node that is killed in the block of an upgrade to SDK 0.54 cannot go on with the new program](bug-M41-killed-in-the-upgrade-block.md) | adopters/9 | fixed | `TestANodeThatMissedTheBlockOfTheUpgradeToSDK54GoesOn` |
| [M42. After the unbonding period is lengthened on a chain that prunes, no new validator becomes ready](bug-M42-longer-unbonding-blocks-joiners.md) | connectors/1 | fixed | `TestAJoinersArchiveIsCompletedAfterTheUnbondingPeriodIsLengthened` and 1 more |
| [M55. Three clean stops stalled the chain, though shedding the first two would do](bug-M55-the-wrong-leaver-is-shed.md) | chain3/1 | fixed | `TestLeaversAreShedUpToTheCapWhateverTheirSizes` and 1 more |
| [M56. A clean stop between H and L stranded the chain, because an earlier leaver had its seat](bug-M56-a-stop-after-H-strands-L.md) | chain3/2 | fixed | `TestAnEarlyLeaverHasNoSeatAtL` and 1 more |
| [M57. A clean stop during another's pause stalled the chain for good](bug-M57-a-stop-during-a-pause.md) | chain3/3 | fixed | `TestAStopDuringAPauseCostsNoMoreThanThePause` |
| [M58. Two nodes that stopped within one slow block were gone before the chain could keep them](bug-M58-two-stops-in-a-slow-block.md) | chain3/4 | fixed | `TestAStopWaitsForItsNoticeAndNoLonger` and 1 more |
| [M59. One validator's withdrawal voided another's notice](bug-M59-a-withdrawal-voids-a-notice.md) | chain3/5 | fixed | `TestAWithdrawalVoidsNoNotice` and 1 more |
| [M60. A node that was told to stay for L went at once](bug-M60-told-to-stay-it-went.md) | notices4/1 | fixed | `TestAStopWaitsForItsNoticeAndNoLonger` and 1 more |
| [M61. While an update was held, a restart cost validators their seats](bug-M61-a-restart-in-a-hold.md) | notices4/2 | fixed | `TestAHeartbeatGivesASeatBackWhileAnUpdateIsHeld` |
| [M62. Two clean stops stalled the chain if the first had been shed by then](bug-M62-a-later-stop-stalled.md) | notices4/3 | fixed | `TestALeaverIsShedInPartBesideOneThatWasShedEarlier` |
| [M63. A delegation to a stopped validator uses up the cap](bug-M63-a-delegation-to-a-leaver.md) | notices4/4 | fixed | `TestSheddingKeepsWithinItsCapWhileStakeMoves` and 2 more |
| [M64. Large leavers used up the cap, and small ones in both sets blocked the swap](bug-M64-large-leavers-used-the-cap.md) | notices4/5 | fixed | `TestLeaversInBothSetsAreShedFirst` |
| [M65. During a hold the cap filled up again, until a few signed alone](bug-M65-a-hold-refills-the-cap.md) | record5/1 | fixed | `TestAHeldSetLosesNoMoreThanTheCapThoughTheShedWithdraw` |
| [M66. A restart during a hold still cost a seat whose stake had moved](bug-M66-a-restart-in-a-hold-again.md) | record5/2 | **open** | `TestARestartInAHoldGivesTheHeldSeatBackThoughItsStakeHasMoved` and 1 more |
| [M67. An update counted on the vote of a validator that had given notice](bug-M67-an-update-counts-on-a-leaver.md) | record5/5 | fixed | `TestNoUpdateCountsOnTheVoteOfALeaver` |
| [M68. A validator that L needed stopped at once after H](bug-M68-a-needed-validator-goes-after-H.md) | record5/3 | fixed | `TestAValidatorThatLNeedsStaysForIt` |
| [M69. A validator that stopped cleanly during a plan was jailed and slashed](bug-M69-a-clean-stop-is-jailed.md) | record5/4 | fixed | `TestALeaverIsNotJailedWhileItsSheddingIsPutOff` |
| [M70. A heartbeat that was on its way undid the next stop's notice](bug-M70-a-heartbeat-undoes-the-next-stop.md) | record5/6 | fixed | `TestAStopDoesNotRelyOnANoticeThatItsHeartbeatIsAboutToUndo` |
| [M71. An export forgot notices, and a slow stop outlasted its own](bug-M71-notices-are-forgotten.md) |  | fixed | `TestAnExportKeepsNotices` and 2 more |
| [M72. A follower's set counted with only the first renewals](bug-M72-only-the-first-renewals.md) |  | fixed | `TestASetDoesNotCountWithOnlyTheFirstRenewals` and 1 more |
| [M73. Strangers with four coins took a follower by a list's small keys](bug-M73-small-keys-pass-the-floor.md) |  | fixed | `TestStrangersWhoBackOnlyTheSmallKeysOfAListTakeNoSeat` |
| [M74. A bonded pool that was short halted the chain](bug-M74-a-short-pool-halts.md) |  | fixed | `TestABondedPoolThatIsShortHaltsNoChain` |
| [M75. Coins in the pool that were nobody's stake kept `bond_denom` from being set back](bug-M75-dust-strands-the-stake.md) |  | fixed | `TestCoinsInThePoolThatAreNobodysStakeDoNotMakeItStranded` |
| [M76. The consumer's parameters could halt it, or be dropped by an export](bug-M76-the-consumers-parameters.md) |  | fixed | `TestARewardCoinWhoseNameWouldFailABlockIsRefused` and 1 more |
| [M77. A crash beside a validator that has stopped stalls the chain](bug-M77-a-crash-beside-a-leaver.md) |  | **open** | `TestACrashBesideALeaverStallsNoChainThatCouldHaveGoneOn` |
| [M78. Blocks missed under one source were punished by the next](bug-M78-missed-blocks-cross-a-handoff.md) |  | fixed | `TestBlocksMissedUnderAProviderDoNotCountUnderStaking` |
| [M79. Candidates who arrived one by one put a follower's swap off](bug-M79-a-followers-patience.md) |  | fixed | `TestCandidatesWhoArriveOneByOnePutTheSwapOffForTenPatiencesAtMost` |
| [M80. An export could have a set that no header named](bug-M80-an-export-with-another-set.md) |  | fixed | `TestAnExportHasTheSetThatTheHeaderNamesThoughStakeMovedBesideEarlySeats` and 1 more |
| [M81. A second offence in a block could halt a chain on a module's validators](bug-M81-a-second-offence-fails-the-block.md) |  | fixed | `TestASecondOffenceInABlockDoesNotFailIt` |
| [M82. A shed validator whose clock was 16 s slow was not seated again](bug-M82-a-slow-clock-keeps-the-shed-out.md) |  | fixed | `TestAShedValidatorReturnsWithAnyClockOnWhichItsVotesCount` and 1 more |
| [M83. A former stock consumer sent no report while its payment failed](bug-M83-a-payment-holds-up-reports.md) |  | fixed | `TestAPaymentThatFailsHoldsUpNoReport` |
| [M84. A later leaver brought an earlier one back, unheard](bug-M84-a-later-leaver-reseats-an-earlier.md) |  | fixed | `TestALaterLeaverBringsNoEarlierOneBack` |
| [M85. A hold gave a tombstoned key its seat back](bug-M85-a-hold-reseats-a-convicted-key.md) | chain5/1 | fixed | `TestAHoldGivesNoSeatBackToAConvictedKey` |
| [M86. A held set shed nobody for silence, nor when the gate armed](bug-M86-a-hold-sheds-nobody-for-silence.md) | chain5/2, chain5/6 | fixed | `TestAHeldSetShedsTheLongSilentWithinItsCap` and 1 more |
| [M87. After the upgrade, queries of 0.2.0's heights forgot key rotations](bug-M87-past-queries-forget-rotations.md) | chain5/3 | fixed | `TestAQueryOfAHeightOfVersion2KnowsItsRotations` |
| [M88. An upgrade from 0.2.0 during a hold can refill the cap once](bug-M88-an-upgrade-in-a-hold.md) | chain5/4 | fixed | `TestAHoldThatBeganUnderVersion2KeepsItsCap` and 3 more |
| [M89. A shed validator that stopped with its heartbeat on its way was seated dead](bug-M89-seated-after-its-stop.md) | chain5/5 | fixed | `TestAStopGivesNoticeForTheSeatThatItsHeartbeatIsAboutToGain` |
| [M90. A node with no seat cannot take its heartbeat back](bug-M90-a-newcomer-gives-no-notice.md) |  | **open** | `TestNoUpdateCountsOnANewcomerThatHasStopped` |
| [M91. Two clean stops just after H kept L from being made](bug-M91-two-stops-after-H.md) | chain5/7 | fixed | `TestTwoThatStopTogetherAfterHBothStayForL` and 1 more |
| [M92. After a change of `bond_denom`, downtime halted the chain](bug-M92-downtime-on-a-short-pool.md) | chain5/9 | fixed | `TestDowntimeThatCannotBeSlashedHaltsNoChain` |
| [M93. While the bonded pool is short, staking changes no seat](bug-M93-a-short-pool-freezes-staking.md) | chain5/8 | **open** | `TestAJailedValidatorLosesItsSeatThoughThePoolIsShort` and 1 more |
| [M94. A withdrawal gives a shed validator part of a seat, unheard](bug-M94-a-withdrawal-seats-the-shed.md) |  | **open** | `TestAWithdrawalSeatsNoShedValidatorUnheard` |
| [M95. A source did not hear of a seat that a hold gave back](bug-M95-a-hold-ends-unannounced.md) |  | fixed | `TestAProviderHearsOfASeatThatAHoldGaveBack` |
| [M97. A clean stop at an armed gate ended at H, and L never came](bug-M97-a-stop-ends-between-H-and-L.md) | record6/1 | fixed | `TestWhileTheGateIsArmedThoseWhomLNeedsStayForIt` and 1 more |
| [M98. Two clean stops of four stall a list of tiny powers](bug-M98-powers-too-small-to-shed.md) | record6/3 | **open** | `TestARosterIsAFileAURLOrAFolder` and 2 more |
| [M101. A hold sheds nobody after the upgrade, though `status` shows no shed validator](bug-M101-a-hidden-leaver-freezes-a-hold.md) | core8/3 | **open** | `TestAHoldFromVersion2ShedsThoughALeaverWithdrewBeforeIt` |
| [N1. Joiners dropped acknowledgements that were written after their deliveries](bug-N1-late-acknowledgements.md) | connectors/0 | **open** | `TestAJoinerHasAcknowledgementsThatWereWrittenAfterTheirDeliveries` and 7 more |
| [N3. Any peer could tell which node is a validator's](bug-N3-distances.md) |  | **open** | `TestNoWayOfListingPeersLeavesAHealthyNodeFar` and 4 more |
| [N4. A joiner's search was partial, and gave no error](bug-N4-partial-searches.md) | answers/known-N4 | fixed | `TestAJoinersSearchEqualsAnOldNodesOrFails` and 5 more |
| [N5. Once a third is shed, 22% of the stake can fork the chain](bug-N5-22-percent-can-fork.md) |  | **open** | `TestUnderAThirdOfTheStakeNeverHasAThirdOfTheSeats` and 1 more |
| [N5. During a plan, a restart or a long halt costs a validator its seat, so one crash can then stall the chain](bug-N5-a-restart-costs-a-seat.md) | known/N5, known/2 | fixed | `TestNeitherARestartNorACrashCostsASeat` and 7 more |
| [N8. One peer could alter a snapshot extension, and damaged compiled code stayed until a start](bug-N8-unchecked-extensions.md) |  | **open** | `TestDamageToCompiledCodeIsRemovedWhileTheVMRuns` and 7 more |
| [N9. Wrong data from 0.1.0 survived the upgrade](bug-N9-wrong-data-of-the-first-release.md) |  | **open** | `TestAWrongExecutionThatTheFirstReleaseIndexedDoesNotSurviveTheUpgrade` and 5 more |
| [R1. In a stall, searches omitted a committed payment](bug-R1-searches-in-a-stall.md) | answers/4, record/3 | fixed | `TestANodeAtTheTipOfAStalledChainRefusesASearchThatWouldOmitTheLastBlock` and 1 more |
| [R2. After a restart from an export, searches said "none" of saved payments](bug-R2-searches-after-an-export.md) | operator/7 | fixed | `TestAChainThatBeganFromAnExportFailsASearchOfTheBlocksBefore` |
| [R3. With two conditions on the height, a joiner's search was silently partial](bug-R3-two-readings-of-a-query.md) | answers/6 | fixed | `TestAJoinersSearchEqualsAnOldNodesOrFails` and 3 more |
| [R4. A joiner of an EVM chain gave null for every receipt](bug-R4-no-receipts-on-a-joiner.md) | adopters/3 | fixed | `TestANodeThatHasJoinedForAHandoffServesEthersAndGivesNoFalseNull` |
| [R5. A node that was cut off took back receipts that it had given](bug-R5-a-cut-off-node-took-receipts-back.md) | adopters/7 | fixed | `TestANodeThatHasJoinedForAHandoffServesEthersAndGivesNoFalseNull` and 1 more |
| [R6. Discarded blocks of a former chain were served](bug-R6-blocks-of-a-former-chain.md) | incidents/1 | fixed | `TestBlocksThatAnExportDiscardedAreNotServedFromTheShelf` and 2 more |
| [R7. The SDK's node status paired a height with the next block's app hash](bug-R7-a-height-with-the-next-hash.md) | answers/8 | fixed | `TestAQueryAtAHeightSeesThatBlocksHashes` |
| [R8. gRPC and REST denied the block that they had just called the latest](bug-R8-the-latest-block-was-denied.md) | answers/1 | fixed | `TestInAStallABlockThatIsNotVouchedForIsNeitherOmittedNorDenied` |
| [R9. One search for one result took memory in proportion to the index](bug-R9-a-search-held-every-match.md) | answers/7 | fixed | `TestASearchHoldsOnlyItsPageAndEndsWithItsClient` and 3 more |
| [R10. At an upgrade's halt, Hermes could not upgrade a client](bug-R10-catching-up-at-a-halt.md) | ibc/4 | fixed | `TestANodeThatHasHaltedWithItsChainIsNotCatchingUpUntilItIsAlone` and 1 more |
| [R11. A healthy node said `catching up` to two lookups in five](bug-R11-overdue-by-the-nodes-own-timer.md) | answers/5, user/6 | fixed | `TestABlockIsNotDueSoonerThanTheChainsPace` |
| [R12. A node's own settings capped the pace that it measured](bug-R12-a-pace-capped-by-settings.md) | user/6 | fixed | `TestANodesOwnTimersDoNotCapTheChainsPace` and 1 more |
| [R13. A node refused searches of blocks that its index had, below a gap](bug-R13-an-empty-pruned-block-hides-the-old-index.md) | incidents/2, data2/3 | fixed | `TestAnEmptyPrunedBlockHidesNoneOfCometBFTsIndex` and 3 more |
| [R14. On slow disks, every node of a healthy chain refused queries at once](bug-R14-slow-commits-silence-every-node.md) | answers/known-K4-23 | fixed | `TestANodeThatIsSlowToCommitTheChainsLastBlockStillAnswers` |
| [R15. A call by websocket goes on after its client has gone](bug-R15-a-websockets-call-outlives-it.md) |  | fixed | `TestACallByWebsocketEndsWhenItsClientHasGone` |
| [R16. The chain's own genesis file made a joined node disown its earlier blocks](bug-R16-a-guess-disowns-blocks.md) | upgrades/5 | fixed | `TestTheTrueGenesisFileKeepsAJoinersBlocksUnlessTheNodeHasBegunAgain` |
| [S1. One gRPC connection turned a stop into a crash, and lost a code 0](bug-S1-a-grpc-connection-defeats-a-stop.md) | transactions/1, record/1 | fixed | `TestAStopInAStallAnswersEveryInterfaceAndNoIdleConnectionHoldsItUp` and 1 more |
| [S2. A stop hung up on wallets whose block had come](bug-S2-a-stop-drops-committed-answers.md) | transactions/9 | fixed | `TestAStopAnswersWalletsWhoseBlockIsYetToBeVouchedFor` |
| [S3. A stop cut off websockets and gRPC-web, and their payments then ran](bug-S3-a-stop-cuts-websockets.md) | transactions/2, record/2 | fixed | `TestAStopInAStallAnswersEveryInterfaceAndNoIdleConnectionHoldsItUp` and 1 more |
| [S4. A new subscription skipped the block after `/status`'s](bug-S4-a-new-subscription-skips-a-block.md) | answers/3 | fixed | `TestASubscriberHearsOfTheBlockAfterTheOneThatStatusShows` and 1 more |
| [S5. On a Unix socket, one websocket's end silenced all the others](bug-S5-silent-on-a-unix-socket.md) | answers/2, record/4 | fixed | `TestOnAUnixSocketEachWebsocketHasItsOwnSubscriptions` |
| [S6. One malformed block from a stranger took 5 GB](bug-S6-one-block-takes-gigabytes.md) | inputs/3 | fixed | `TestEveryListOfABlockIsCountedBeforeItIsDecoded` and 3 more |
| [S7. One query read a whole store into memory](bug-S7-one-query-reads-a-whole-store.md) | inputs/4 | fixed | `TestAPrefixWithTooMuchUnderItIsRefused` |
| [S8. Batches and unfinished heads got past the RPC's 256 MB](bug-S8-past-the-rpcs-memory-limit.md) | inputs/2 | fixed | `TestARequestOfManyValuesIsRefusedBeforeItIsDecoded` and 3 more |
| [S9. A panic in our part of a gRPC call would have ended the node](bug-S9-a-panic-in-a-grpc-call.md) |  | fixed | `TestAPanicEndsOnlyItsOwnCall` |
| [S10. gRPC and REST bounded no total of memory, and a page could be the whole state](bug-S10-grpc-and-rest-had-no-total.md) |  | fixed | `TestAQueryForEverythingIsAnsweredWholeOrRefused` and 3 more |
| [S11. A query went through a whole store after its client had gone](bug-S11-a-query-for-nobody.md) |  | **open** | `TestAQueryEndsWhenItsClientHasGoneOrItHasRunTooLong` and 2 more |
| [S12. An idle node took only 32 small requests that named no length](bug-S12-small-chunked-requests.md) | answers/9 | fixed | `TestARequestOfUnknownLengthTakesOnlyTheRoomThatItNeeds` |
| [S13. One page of a search has no bound in bytes](bug-S13-a-page-of-full-blocks.md) |  | fixed | `TestOnePageOfASearchIsBoundedInBytes` and 1 more |
| [S14. `genesis validate` refuses the export of a chain that holds a voucher](bug-S14-an-export-with-a-voucher.md) | known/K4-27 | fixed | `TestTheExportOfAChainThatHoldsAVoucherIsValid` |
| [S15. REST hung up on callers that it used to queue](bug-S15-rest-hung-up-on-a-crowd.md) | answers2/2 | fixed | `TestRESTsCallersBeyondTheLimitWaitAndAreAnswered` |
| [S16. Hermes could not list a channel with over 50,000 packets](bug-S16-hermes-and-a-long-list.md) | answers2/3 | fixed | `TestALongListOfSmallItemsIsGivenWholeByGRPC` |
| [S17. Four searches that waited for a block held up every relayer](bug-S17-waiting-searches-kept-their-turns.md) | answers2/4 | fixed | `TestAQueryForALargePageHasNoTurnWhileItWaitsForABlock` |
| [S18. A gRPC client with an open stream was hung up on](bug-S18-an-open-stream-kept-all-room.md) | answers2/1 | fixed | `TestCallsBesideAnOpenStreamGiveBackTheirRoom` and 1 more |
| [S19. A narrow search of an index from before adoption failed](bug-S19-a-narrow-search-of-an-adopted-index.md) | answers2/5 | fixed | `TestOneNarrowConditionIsEnoughForASearchOfCometBFTsIndex` |
| [S20. The bound on pages could cut a block's transactions short](bug-S20-a-blocks-transactions-cut-short.md) |  | fixed | `TestABlocksTransactionsAreNotCutShort` |
| [S30. Unread answers of gRPC reflection, and small ones, had no bound](bug-S30-unread-grpc-answers.md) | bounds5/1 | fixed | `TestOnlyUnreadAnswersOfReflectionAreRefused` and 2 more |
| [S31. Large calls by websocket, and large broadcasts by gRPC, ran all at once](bug-S31-large-websocket-messages.md) | bounds5/2, bounds5/6 | fixed | `TestAWebsocketsMessageKeepsItsRoomWhileItIsAnswered` and 5 more |
| [S32. Go's memory limit left no slack below the manual's figure](bug-S32-no-slack-below-the-manuals-memory.md) | bounds5/2 | fixed | `TestGosLimitLeavesSlackBelowTheManualsFigure` |
| [S33. Three kinds of work have no total of memory](bug-S33-work-with-no-total.md) | bounds5/3, bounds5/4, bounds5/5 | **open** | `TestTheSDKsSearchesBuildTheirPagesAFewAtATime` |
| [S34. On SDK 0.55, a stranger's block could have 61 MB whatever the chain's limit](bug-S34-a-larger-floor-on-sdk-55.md) |  | fixed | `TestOnlyAConfiguredPeerMaySendMoreThanTheChainsBlocksHold` |
| [T20. After a fetch across an upgrade, the supervisor was told too little](bug-T20-no-word-of-the-binary.md) |  | **open** | `TestANodeThatFetchesAStateFromAfterAnUpgradeSaysWhereItsBinaryIs` and 4 more |
| [T64. A few failed reads make pruning delete the live state](bug-T64-a-failed-read-prunes-live-state.md) | operator/8, data2/1 | fixed | `TestPruningDeletesNoLiveStateWhicheverReadFails` and 2 more |
| [T65. A failed read gives "no balance"](bug-T65-a-failed-read-gives-no-balance.md) | operator/1 | fixed | `TestNoRangeIsCutShortOrStaleWhicheverReadFails` and 1 more |
| [T66. A repair of the state deletes the only index](bug-T66-a-repair-deletes-the-index.md) | operator/3, data2/5, data2/3 | fixed | `TestARepairDeletesNoIndex` and 2 more |
| [T67. One bad bit, and an archive serves none of its blocks](bug-T67-one-bad-block-ends-an-archive.md) | operator/10 | fixed | `TestOneBadBlockCostsAnArchiveNoOthers` |
| [T68. An empty app.toml is replaced by defaults, which prune an archive](bug-T68-empty-settings-prune-an-archive.md) | operator/4, power/4 | fixed | `TestNoCommandInventsSettingsForAHomeThatHasData` |
| [T69. A node that restarts itself loses its variables, or makes a new key](bug-T69-a-restart-loses-settings-and-keys.md) | user/7, operator/9, data2/4, data2/6 | fixed | `TestANodeThatRestartsItselfKeepsItsVariablesAndKeys` and 2 more |
| [T70. A restored archive gives up its history](bug-T70-a-restored-archive-skips.md) | restores/1 | fixed | `TestARestoredArchiveThatExecutesABlockWronglyKeepsItsData` |
| [T71. Data of which one database is a mount point is half set aside](bug-T71-a-mounted-database-is-half-set-aside.md) | restores/4 | fixed | `TestNothingIsCondemnedIfADatabaseIsABindMount` |
| [T72. The manual's backup lacks the blocks that a repair has shelved](bug-T72-the-backup-lacks-the-shelf.md) | restores/5 | fixed | See the entry |
| [T73. A second migration hides the old index](bug-T73-a-second-migration-hides-the-old-index.md) | restores/2 | fixed | `TestARebuildLeavesNoGapInAnIndex` |
| [T74. The upgrade's advice on db_dir hides former blocks](bug-T74-a-moved-shelf-is-not-found.md) | restores/3 | fixed | `TestAShelfThatWasMovedFromDBDirIsFound` |
| [T75. A power cut after an upgrade leaves a node that cannot start](bug-T75-a-power-cut-empties-the-upgrades-note.md) | record2/3 | fixed | `TestTheNoteOfAnUpgradeOutlivesALossOfPower` |
| [T76. One failed write leaves a validator hung](bug-T76-a-failed-write-hangs-the-node.md) | operator/2 | fixed | `TestConsensusThatAFailedWriteHasStoppedCallsForARestart` and 2 more |
| [T77. A join takes a snapshot from before an upgrade](bug-T77-a-snapshot-from-before-an-upgrade.md) | operator/5 | fixed | `TestAJoinerWithTheNewBinaryGivesUpASnapshotFromBeforeTheUpgrade` and 1 more |
| [T78. The chunked store overwrites a backup by hard links](bug-T78-a-backup-by-hard-links.md) | incidents/3 | fixed | `TestABackupByHardLinksStaysAsItWas` |
| [T79. A plain start pruned what join was told to keep](bug-T79-join-forgets-pruning.md) |  | fixed | `TestAStartKeepsTheHistoryThatJoinWasToldToKeep` |
| [T80. An init that failed left default settings in a used home](bug-T80-a-failed-init-invents-settings.md) | upgrades/2 | fixed | `TestInitChangesNothingInAHomeThatHasData` |
| [T81. `snapshots dump` gave a state that had been found wrong](bug-T81-a-wrong-snapshot-is-dumped.md) |  | fixed | `TestNoStateIsExportedThatIsBehindCondemnedOrRefuted` |
| [T82. Only Larkspur synced what init wrote](bug-T82-an-adopters-init-is-not-synced.md) | power/4 | fixed | `TestWhatAnyChainsInitWritesOutlivesALossOfPower` |
| [T83. One failed sync of the consensus log stalled the chain](bug-T83-a-failed-sync-costs-a-vote.md) |  | fixed | `TestOneFailedSyncOfTheConsensusLogCallsForARestart` and 1 more |
| [T84. On an upgraded chain, one bad bit in an old block ended a node](bug-T84-a-repair-that-cannot-replay.md) | upgrades/1 | fixed | `TestANodeThatCannotReplayKeepsItsDataThoughAPeerHasEveryBlock` |
| [T85. A join or a repair during an upgrade's halt never ended](bug-T85-a-join-during-the-halt.md) | upgrades/3 | fixed | `TestAJoinerWithTheNewBinaryWaitsForTheEndOfTheHalt` |
| [T86. One second of failed reads made a node condemn sound data](bug-T86-an-outage-passes-for-damage.md) | upgrades/4 | fixed | `TestAFileThatCannotBeReadForASecondIsNotDamaged` |
| [T87. A repair began at a snapshot that could not be proven yet, and stalled the chain](bug-T87-a-repair-at-the-first-snapshot.md) | data3/1 | fixed | `TestANodeKeepsItsDataWhileTheOnlySnapshotCannotBeProven` |
| [T88. A kill in the first start forgot an upgrade by `halt-height`](bug-T88-a-kill-forgets-an-upgrade.md) | data3/4 | fixed | `TestANodeThatHasLostItsAnchorStillKnowsOfAnUpgradeWithNoPlan` |
| [T89. After an upgrade, a needed validator on IAVL got no state until the next snapshot](bug-T89-no-snapshot-in-a-stall-after-an-upgrade.md) | data3/5 | fixed | `TestANeededValidatorOnIAVLGetsAStateBeforeTheFirstSnapshotAfterAnUpgrade` |
| [T90. One bit of `hearsay.json` made a node disown its shelved blocks](bug-T90-a-guess-disowns-the-shelf.md) | data3/6 | fixed | `TestAGuessOverturnsNothingThatTheTrueGenesisFileHasShown` |
| [T91. A joiner waited for the height of a plan that had been replaced](bug-T91-a-joiner-waits-for-a-replaced-plan.md) | data3/2 | fixed | `TestAJoinerDoesNotWaitForAPlanThatWasReplaced` and 1 more |
| [T92. `join --pruning nothing` never got past a snapshot from before an upgrade](bug-T92-a-joiner-that-keeps-history.md) | data3/3 | fixed | `TestAJoinerThatIsToKeepHistoryGivesUpASnapshotFromBeforeTheUpgrade` |
| [T93. A peer on IAVL makes no snapshot in a stall after an upgrade](bug-T93-no-snapshot-from-iavl-in-a-stall.md) | data3/5 | fixed | `TestANeededValidatorGetsAStateAfterAnUpgradeFromAPeerOnIAVL` and 1 more |
| [T94. A repair that got no state left a working node down](bug-T94-a-repair-with-no-way-back.md) |  | fixed | `TestARepairThatGetsNoStateGoesBackToTheDataThatTheNodeRanOn` |
| [T95. After a failed sync, a restart took the page cache for the disk](bug-T95-a-failed-sync-passes-for-saved.md) |  | fixed | `TestACommitWhoseSyncFailedIsSavedByTheNextStart` |
| [T96. A rollback of L+1 left no copy of L](bug-T96-a-rollback-overwrites-the-copy-of-l.md) |  | fixed | `TestRollbacksKeepEveryBlockThatChangesTheSetUntilItIsStoredAgain` |
| [T97. A repair returned `tx_index.db` with a block that no header had confirmed](bug-T97-an-unconfirmed-block-in-the-former-index.md) |  | fixed | `TestARepairReturnsNoUnconfirmedBlockOfCometBFTsIndex` |
| [T98. One start without the disk of `db_dir` ended an archive](bug-T98-an-unmounted-db-dir.md) | operator5/2 | fixed | `TestANodeKeepsItsStateWhileTheDiskOfItsDBDirIsNotMounted` |
| [T99. An archive that was reset fetched a recent state](bug-T99-a-reset-archive-does-not-replay.md) |  | fixed | `TestAnArchiveThatIsResetReplaysTheChain` |
| [T100. A node that got the next binary before its `halt-height` lost blocks, or started with neither](bug-T100-the-next-binary-too-soon.md) | operator5/1 | fixed | `TestANodeThatGotTheNextProgramTooSoonGoesOnWithTheFormer` and 1 more |
| [T101. A repair passed `halt-height`](bug-T101-a-repair-passes-the-halt-height.md) | operator5/6 | fixed | `TestARepairInstallsNoStateFromBeyondTheHaltHeight` |
| [T102. `name-clients` took broken UTF-16](bug-T102-half-a-character.md) |  | fixed | `TestAFileWithHalfACharacterIsRefused` |
| [T103. A node did not start again if its data was behind a link into another mount namespace](bug-T103-a-link-that-only-the-kernel-follows.md) |  | fixed | `TestAFullDiskEndsTheNodeAndLosesNothing` |
| [T104. A repair deleted a long confirmed block from `tx_index.db`](bug-T104-a-repair-deletes-a-confirmed-block.md) | data5/7 | fixed | `TestARepairKeepsTheLastBlockOfCometBFTsIndexIfTheNodeWentOn` |
| [T105. An index that was turned off and on was put away](bug-T105-an-index-turned-off-and-on.md) | data5/1 | fixed | `TestAnIndexThatIsTurnedOffAndOnStaysThoughResultsAreDiscarded` |
| [T106. With `db_dir`, a node did not start after a reset](bug-T106-a-reset-with-db-dir.md) | data5/3 | fixed | `TestANodeWithADBDirStartsAfterAReset` |
| [T107. At adoption, one start without the disk of `db_dir` ended an archive](bug-T107-an-unmounted-db-dir-at-adoption.md) | data5/5 | fixed | `TestAnUnmodifiedNodesHomeIsRefusedWithoutItsDBDir` |
| [T108. One restart made a reset archive fetch a recent state](bug-T108-a-restart-ends-a-reset-archive.md) | data5/2 | fixed | `TestAResetArchiveReplaysTheChainAfterARestart` |
| [T109. A reset archive gives up its history if its full peer is late](bug-T109-a-late-peer-ends-a-reset-archive.md) | data5/6 | fixed | `TestAResetArchiveWaitsForThePeerThatHasEveryBlock` |
| [T110. One start without the block store's disk ended an archive](bug-T110-an-unmounted-block-store.md) | tools8/3 | **open** | `TestANodeKeepsItsStateWhileTheDiskOfItsBlocksIsNotMounted` and 2 more |
| [T111. A failed command ended the check for a missing `db_dir`](bug-T111-a-command-on-a-mount-point.md) | tools8/2 | fixed | `TestNoCommandMakesAnUnmountedDBDirPassForTheNodes` and 1 more |
| [T112. A failed `export` made a store on the mount point, and the next start ended an archive](bug-T112-export-makes-a-store-on-a-mount-point.md) | fixes9/2 | fixed | `TestALinkThatLeadsNowhereIsRefusedBeforeAnyDatabaseIsOpened` |
| [T113. A first start passed if the state and the block store were both on a missing disk](bug-T113-two-databases-on-a-missing-disk.md) | fixes9/3 | fixed | `TestTwoEmptyFoldersDoNotExcuseEachOther` |
| [V11. A slow clock hides a steady delay (fixed but for a limit)](bug-V11-slow-clock-and-delay.md) |  | fixed | `TestASteadyDelayIsSeenThroughASlowClock` and 14 more |
| [V15. Nodes that were each other's servers kept a lead that was gone](bug-V15-each-others-time.md) |  | **open** | `TestNodesThatAreEachOthersServersTakeNoDelayForTheirSlowClocksOnAPeersWord` and 3 more |
| [V26. A stock node could revive a payment that a block had failed](bug-V26-revived-by-a-stock-node.md) | transactions/known-V26 | **open** | `TestAPeerCannotReviveWhatFailedBeforeANodeStarted` and 5 more |
| [V53. A holder that had not caught up handed nothing on](bug-V53-no-handing-on-before-catching-up.md) | transactions/11, custody2/6 | fixed | `TestNoCodeZeroIsLostInASeededModel` and 1 more |
| [V54. One refused transaction kept all later ones from being handed on](bug-V54-one-refusal-ended-the-request.md) | transactions/12 | fixed | `TestOneRefusedTransactionKeepsNoOtherFromItsReceipt` and 1 more |
| [V55. Code 0 was given below the validators' price](bug-V55-code-0-below-the-validators-price.md) | transactions/10, custody2/4 | **open** | `TestNoCodeZeroIsLostInASeededModel` and 5 more |
| [V56. With `keep-invalid-txs-in-cache`, a code 0 did not survive a flush](bug-V56-stuck-in-the-cache.md) | transactions/3 | fixed | `TestARefusalIsNeverRemembered` |
| [V57. With `recheck = false`, an expired payment kept getting code 0](bug-V57-expired-without-rechecks.md) | transactions/13 | fixed | `TestWithoutRechecksWhatNoBlockCanTakeStillFreesItsAccount` and 1 more |
| [V58. A backlog from before the gate opened vanished with the old set](bug-V58-lost-with-the-old-set.md) | transactions/known-K4-1 | **open** | `TestNoCodeZeroIsLostInASeededModel` and 2 more |
| [V59. A stranger could have a code 0 dropped after a minute](bug-V59-dropped-after-a-minute.md) | known/K4-7 | fixed | `TestAFullBookRefusesNewPromisesAndCancelsNone` and 1 more |
| [V60. An accepted Ethereum payment was dropped after 8 s of a high base fee](bug-V60-an-ethereum-payment-dropped-after-8-s.md) | adopters/4 | fixed | `TestWhatIsOwedIsGivenUpOnlyAfterAnHourAndManyBlocksOfRefusals` and 2 more |
| [V61. An Ethereum transaction whose nonce was ahead left the disks after 8 s](bug-V61-a-nonce-ahead-left-the-disks.md) |  | fixed | See the entry |
| [V62. A sped-up Ethereum payment was accepted on no disk](bug-V62-a-replacement-on-no-disk.md) | adopters/10 | fixed | `TestAReplacementIsNotAcceptedOnOneNodesWord` |
| [V63. An entry could be dropped as it became owed, or rest on a stranger](bug-V63-two-gaps-in-custody.md) |  | fixed | `TestAStrangerThatAskedFirstIsNobodysSecondHolder` and 2 more |
| [V64. A stranger's transactions became owed by being passed on](bug-V64-a-strangers-word-became-owed.md) |  | fixed | `TestAStrangersWordGainsNothingByBeingPassedOnOrByARestart` |
| [V65. A crowded node said `has not kept` of a payment that it had kept](bug-V65-has-not-kept-of-what-was-kept.md) | transactions/6 | fixed | `TestANodeThatReadsNoMoreDeniesNothingThatItHasKept` |
| [V66. With `--trace`, a failure in a block was taken to have changed nothing](bug-V66-trace-hid-a-used-sequence.md) | adopters/5 | fixed | `TestAUsedSequenceIsKnownWithOrWithoutTrace` |
| [V67. A node that lacked old blocks could give a code to bytes that had run](bug-V67-a-code-for-bytes-that-may-have-run.md) |  | fixed | `TestBytesThatMayHaveRunInABlockThatWasNotSearchedGetNoCode` and 1 more |
| [V68. On an EVM chain, `check_tx` sent the payment](bug-V68-check-tx-sent-a-payment.md) | adopters/11 | fixed | `TestAQuestionIsNeverShownToTheApplicationsMempool` |
| [V69. Payments with code 0 waited for good behind an unmodified sentry](bug-V69-stuck-behind-an-unmodified-sentry.md) | record2/1, custody2/5 | fixed | `TestANodeThatIsBehindKeepsWhatAStockPeerWillNeverSendAgain` and 1 more |
| [V70. By REST, a refusal with raw bytes came as "failed to marshal error message"](bug-V70-a-refusal-that-was-no-text.md) | adopters/8 | fixed | `TestARefusalIsAlwaysText` |
| [V71. On a websocket, a transaction that comes early blocks all behind it](bug-V71-an-early-payment-blocks-a-websocket.md) | transactions/8, record/5 | fixed | `TestAnEarlyPaymentDoesNotKeepItsPredecessorOffAWebsocket` and 2 more |
| [V72. A payment that comes early is refused after 3 s, not 8](bug-V72-an-early-payment-is-refused-too-soon.md) | transactions/4 | fixed | `TestAnEarlyPaymentWaitsItsWholeTimeThoughBlocksCome` |
| [V73. With CometBFT's mempool, a vote does not get through a full one](bug-V73-a-vote-waits-in-a-full-mempool.md) | transactions/5 | fixed | `TestAVoteGetsThroughAFullMempool` |
| [V74. With narrow links, one burst of payments stalls the chain for minutes](bug-V74-a-burst-stalls-narrow-links.md) | record2/4 | fixed | `TestProposalsShrinkAsRoundsAreLost` and 2 more |
| [V75. A node can know the validators' price, and yet have no way to them at it](bug-V75-a-price-with-no-way.md) | custody2/1, custody2/2 | **open** | `TestNoQuoteComesThroughANodeThatTakesOnlySmallerTransactions` and 3 more |
| [V76. One payment that waited for a replacement kept the whole old set from leaving](bug-V76-copies-held-the-old-set.md) | custody2/3 | fixed | `TestWhatWaitsForAReplacementKeepsNoValidatorFromLeaving` |
| [V77. The upgrade to SDK 0.54 voided payments that had code 0 and no public key](bug-V77-an-upgrade-voids-a-keyless-payment.md) |  | fixed | `TestNoReceiptIsEnoughForWhatTheNextSDKCannotRun` |
| [V78. A standby quoted its own price as its validator's](bug-V78-a-standby-quoted-its-price.md) | record3/3 | fixed | `TestOnlyTheProcessThatSignsForAKeyQuotesItsPrice` |
| [V79. A block that had waived its price taught a false one](bug-V79-a-waiver-taught-a-false-price.md) | txs3/1, txs3/7 | fixed | `TestABlockShowsNoPriceIfItsProposerMayHaveWaivedThat` |
| [V80. What was spilled lost its successors, and counted as a promise](bug-V80-two-gaps-in-spilling.md) | txs3/5, txs3/2 | fixed | `TestTheSuccessorsOfWhatFoundNoRoomAreSpilledToo` and 2 more |
| [V81. One websocket filled the line for room](bug-V81-a-socket-filled-the-line.md) | txs3/6, txs3/3 | fixed | `TestASocketHasOnePlaceInTheLineForRoomAndKeepsItsOrder` |
| [V82. Two batches waited for each other](bug-V82-two-batches-waited-for-each-other.md) | txs3/4 | fixed | `TestTwoBatchesDoNotWaitForEachOther` |
| [V89. After a speed-up, the pending nonce was too high](bug-V89-a-pending-nonce-too-high.md) | clients/1 | fixed | `TestAReplacementTakesThePlaceOfAPaymentEvenAtANodeThatIsCutOff` and 1 more |
| [V90. Payments in one of ethers' batches timed out](bug-V90-a-batch-timed-out.md) | clients/2 | fixed | `TestPaymentsInARowDoNotEachWaitForABlock` |
| [V91. A node that fell behind said that a nonce was 0](bug-V91-a-nonce-of-zero.md) | clients/3 | fixed | `TestANonceIsZeroOnlyIfTheNodeSaysSo` |
| [V92. Ethereum payments with a hash never reached a validator](bug-V92-copies-disagreed-with-the-pool.md) | clients/4 | fixed | `TestPaymentsThatComeByTwoNodesAllStayInTheMempool` and 2 more |
| [V93. A cancelled Ethereum payment ran, and its cancellation was lost](bug-V93-a-cancelled-payment-ran.md) | clients/5 | fixed | `TestAReplacementTakesThePlaceOfAPaymentEvenAtANodeThatIsCutOff` and 1 more |
| [V94. A nonce that is ahead, where the validators' price is unknown](bug-V94-a-nonce-ahead-and-an-unknown-price.md) | clients/6 | **open** | `TestKeepDoesNotWaitForABlockThatCannotCome` and 3 more |
| [V95. A restarted EVM node said that a transfer "exceeds block gas limit"](bug-V95-a-false-verdict-after-a-restart.md) | clients/7 | fixed | `TestANodeThatRestartsInAStallGivesNoFalseVerdict` |
| [V96. The node that had just accepted a payment said that there was none](bug-V96-an-accepted-payment-was-null.md) | clients/8 | fixed | `TestANodeKnowsWhatItHasJustAccepted` |
| [V97. On cosmos/evm v0.6, a speed-up never left its two holders](bug-V97-a-speed-up-stayed-with-its-holders.md) | clients/9 | fixed | `TestAReplacementTakesThePlaceOfAPaymentEvenAtANodeThatIsCutOff` |
| [V98. One wallet's missing nonce kept the old set from leaving](bug-V98-a-gap-kept-the-old-set.md) | clients/10 | fixed | `TestWhatWaitsForAMissingNonceLeavesTheMempoolAndRunsLater` |
| [V99. One account's free transactions took most of a core on every node](bug-V99-free-transactions-checked-for-ever.md) | clients/11 | fixed | `TestWhatWaitsForAMissingNonceLeavesTheMempoolAndRunsLater` |
| [V100. An unmodified peer's overflow crowded out copies of code 0](bug-V100-spills-crowded-out-copies.md) |  | fixed | `TestWhatIsSpilledTakesNoRoomFromCopiesOfCodeZero` |
| [V101. A batch's payment overtook the one that funded it](bug-V101-a-batch-lost-its-order.md) |  | fixed | `TestABatchKeepsAPaymentAfterTheOneThatFundsIt` |
| [V102. The SDK was left to read a deeply nested signature](bug-V102-nested-signatures-reached-the-sdk.md) |  | fixed | `TestTheSDKIsNotLeftToReadADeeplyNestedSignature` |
| [V103. A broadcast could wait for its check for over a minute](bug-V103-no-bound-on-the-wait-for-a-check.md) |  | fixed | `TestABroadcastThatWaitsForItsCheckIsAnsweredWithinAMinute` |
| [V104. An old validator that restarted forgot that it was one](bug-V104-a-restart-forgot-the-old-seat.md) |  | fixed | `TestAnOldValidatorThatRestartsAfterTheHandoffStillGivesNoReceipt` and 1 more |
| [V105. A restarted EVM node denied a payment that it had accepted](bug-V105-a-restart-lowered-the-pending-nonce.md) | clients5/1 | fixed | `TestANodeThatRestartsDoesNotDenyWhatItHasAccepted` |
| [V106. A full unmodified sentry passes no heartbeat on](bug-V106-no-room-for-a-heartbeat.md) |  | **open** | `TestAHeartbeatGetsPastAnUnmodifiedSentryWhoseMempoolStaysFull` |
| [V107. Each restart refilled the reserve of quick blocks](bug-V107-a-restart-refilled-the-reserve.md) |  | fixed | `TestARestartDoesNotRefillTheReserve` |
| [V108. `check_tx` said that a transaction wants no gas](bug-V108-check-tx-wanted-no-gas.md) |  | fixed | `TestCheckTxLeavesNoTrace` |
| [V109. An old validator that had pruned the handoff forgot that it was one](bug-V109-a-pruned-old-validator.md) |  | fixed | `TestRestartedOldValidatorsGiveNoCodeZeroByThemselves` |
| [V110. A batch was sorted by first signers only](bug-V110-a-batch-sorted-by-first-signers.md) |  | fixed | `TestABatchMayListASecondSignersPredecessorLast` |
| [V111. A fast node gave code 0 to a payment whose fee could not be paid](bug-V111-a-fee-that-cannot-be-paid.md) |  | fixed | `TestAFastNodeCountsWhatAnEarlierPaymentsFeeTakes` and 1 more |
| [V112. A batch's predecessor overtakes its own funding](bug-V112-a-predecessor-overtakes-its-funding.md) |  | fixed | `TestAPredecessorThatIsBroughtForwardStaysAfterItsFunding` and 1 more |
| [V113. A websocket's broadcasts wait for minutes in a slow queue](bug-V113-a-socket-in-a-slow-queue.md) |  | **open** | `TestASocketsCallsAreAnsweredWithinAMinuteWhileAMempoolDrainsSlowly` |
| [V114. A fast node's async code 0 is lost with its two holders](bug-V114-a-fast-nodes-async-code-0.md) |  | fixed | `TestAFastNodesAsyncCodeZeroOutlivesItsTwoHolders` and 2 more |
| [V120. A lying peer placed a true acknowledgement in the wrong transaction](bug-V120-an-acknowledgement-in-the-wrong-transaction.md) |  | **open** | `TestOnePeerCannotPlaceALateAcknowledgementInItsDelivery` and 1 more |
| [V121. A returning node called the state before a stall's block the latest](bug-V121-the-state-before-a-stall.md) | record5/7, answers/known-K4-23 | fixed | `TestTheStateBeforeAnOldBlockIsNotTheLatestWhileThatAwaitsItsQuorum` |
| [V122. A good payment's simulation failed](bug-V122-a-simulation-across-a-block.md) |  | fixed | `TestASimulationDoesNotFailForABlockThatWasWrittenUnderIt` and 1 more |
| [V123. `GetTx` denied a payment that the node had just called committed](bug-V123-gettx-denied-a-fresh-commit.md) |  | fixed | `TestGetTxFindsWhatTheNodeHasJustSaidIsCommitted` |
| [V124. A query could wait for 16.5 s](bug-V124-waits-that-added-up.md) |  | fixed | `TestAQuerysWaitsTogetherEndBeforeHermesGivesUp` |
| [V125. A node that was behind refused old results by gRPC](bug-V125-old-results-refused-by-grpc.md) |  | fixed | `TestANodeThatIsBehindGivesAnOldBlocksResultsByGRPC` |
| [V126. A refusal advised passing over a good packet](bug-V126-advice-to-pass-over-a-good-packet.md) |  | fixed | `TestNobodyIsToldToPassOverASendThatIsStillToCome` |
| [V127. On slow disks every node of a healthy chain said that it was catching up](bug-V127-status-at-a-slow-commit.md) | answers5/1 | fixed | `TestStatusWaitsForTheQuorumOnABlockThatWasSlowToCommit` |
| [V128. Simulations waited four blocks for a quorum that had gone](bug-V128-a-quorum-that-had-gone.md) | answers5/2 | fixed | `TestAQuorumThatHadTimeAndDidNotComeIsNotWaitedForAgain` |
| [V129. A `check_tx` that waited for a quorum held up queries](bug-V129-a-check-that-kept-its-turn.md) | answers5/3 | fixed | `TestChecksThatWaitForAQuorumHoldUpNoQuery` |
| [V130. A slow clock hides a steady delay that something could show](bug-V130-a-delay-that-could-be-seen.md) |  | **open** | `TestOneServersTimeNeitherExcusesADelayNorSilencesANodeBesideAnHonestOne` and 3 more |
| [V140. The latest block's receipts had the next block's logs](bug-V140-the-next-blocks-logs.md) | clients5/5 | fixed | `TestEthereumClientsGetRightAnswersBeforeAnyHandoff` |
| [V141. An Ethereum payment that failed was null for good](bug-V141-a-failed-payment-was-null.md) | clients5/6 | fixed | `TestEthereumClientsGetRightAnswersBeforeAnyHandoff` |
| [V142. On the EVM example, `ecrecover` panicked](bug-V142-ecrecover-panicked.md) | clients5/7 | fixed | `TestEthereumClientsGetRightAnswersBeforeAnyHandoff` |
| [V143. "earliest" gave the latest state, and no tag gave a proof](bug-V143-earliest-was-the-latest.md) |  | fixed | `TestEthereumClientsGetRightAnswersBeforeAnyHandoff` |
| [V144. On the EVM example, named tracers panicked](bug-V144-named-tracers-panicked.md) | evm5/4 | fixed | `TestEthereumClientsGetRightAnswersBeforeAnyHandoff` |
| [V145. `eth_getProof` at block 0 gave the latest state](bug-V145-a-proof-at-block-0.md) | evm5/6 | fixed | `TestEthereumClientsGetRightAnswersBeforeAnyHandoff` |
| [V146. A receipt's cumulative gas was only its own](bug-V146-a-receipts-cumulative-gas.md) | txs5/6 | fixed | `TestEthereumClientsGetRightAnswersBeforeAnyHandoff` |
| [V147. A replaced Ethereum payment runs](bug-V147-a-replaced-payment-runs.md) | evm5/1 | **open** | `TestAReplacementIsInTheSecondHoldersPoolBeforeItHasItsHash` and 3 more |
| [V148. `newHeads` announces hashes that no block has](bug-V148-false-hashes-of-new-heads.md) | evm5/2 | fixed | `TestANewHeadHasItsBlocksHash` and 1 more |
| [V149. A block whose state is pruned names no miner](bug-V149-a-pruned-blocks-miner.md) | evm5/3 | fixed | `TestPruningDoesNotChangeABlocksMiner` |
| [V150. A fee in a restricted token halted a consumer](bug-V150-a-restricted-fee-halts.md) |  | fixed | `TestAFeeInARestrictedTokenDoesNotHaltAConsumer` and 1 more |
| [V151. Many refused packets starved later ones](bug-V151-refused-packets-starve-others.md) |  | fixed | `TestManyRefusedPacketsDoNotStarveALaterOne` |
| [V152. A lost round let an old binary run on an upgraded state](bug-V152-a-downgrade-went-unseen.md) |  | fixed | `TestAnExecutionThatIsThrownAwayDoesNotUseUpTheCheckForADowngrade` |
| [V153. A grant was signed without the last commit being kept](bug-V153-a-grant-kept-no-commit.md) |  | fixed | `TestTheCommitIsKeptWithAGrant` |
| [V154. A snapshot with an unknown extension passed its check](bug-V154-an-unknown-extension-passed.md) |  | fixed | `TestASnapshotMustHaveJustTheApplicationsExtensions` |
| [V155. Pruning does not wait for a peer that is cut off](bug-V155-pruned-during-a-short-cut.md) |  | **open** | `TestBlocksAreHeldForAPeerThatIsCutOffForHalfAMinute` |
| [V160. A node that discards results numbers logs differently](bug-V160-logs-numbered-without-results.md) | evm5/5 | fixed | `TestANodeThatDiscardsResultsNumbersLogsAsOthersDo` |
| [V161. A restarted node's `txpool` is empty](bug-V161-an-empty-txpool-after-a-restart.md) | txs5/4 | fixed | `TestARestartedNodeDoesNotSayThatItsPoolIsEmpty` |
| [V162. A joiner with no block answered with null](bug-V162-a-joiner-answers-with-null.md) | record6/2 | fixed | `TestANodeWithNoBlockRefusesToNameTheLatest` and 1 more |
| [V163. A fast node judged a payment behind cheaper ones by the wrong balance](bug-V163-behind-a-cheaper-payment.md) |  | fixed | `FuzzTypedExecution` and 1 more |
| [V164. A search by the SDK lacked its last blocks, if the node reached the tip meanwhile](bug-V164-a-search-that-nothing-waited-for.md) |  | fixed | `TestASearchThatWasNotWaitedForGivesOnlyWhatNoLaterBlockCanChange` and 1 more |
| [V168. A replaced Ethereum payment came back when its replacement was dropped](bug-V168-a-replaced-payment-came-back.md) | record8/1 | fixed | `TestAReplacedPaymentIsNotRevivedWhenItsReplacementIsDropped` and 1 more |
| [V169. An Ethereum payment was null between its pool and its block](bug-V169-null-between-pool-and-block.md) | record8/3 | fixed | `TestAPaymentIsNeverNullBetweenItsPoolAndItsBlock` |
| [V170. Ethereum filters and subscriptions skipped logs](bug-V170-skipped-logs.md) | record8/5, tools8/1 | fixed | `TestAFilterOrSubscriptionThatFallsBehindEndsAndSkipsNothing` and 1 more |
| [V171. A repaired node gave a false gas limit for its former blocks](bug-V171-a-former-blocks-gas-limit.md) | tools8/4 | fixed | `TestDamageCostsNoBlocks` and 1 more |
| [V172. A batch's transaction runs before the one that funds it](bug-V172-a-batch-spends-before-its-funding.md) | record8/4 | **open** | `TestAProposalInABatchRunsAfterThePaymentThatFundsItsDeposit` and 1 more |
| [V173. Two batches with joint signers wait for each other](bug-V173-joint-signers-in-two-batches.md) | record8/2 | **open** | `TestTwoBatchesWithJointSignersDoNotWaitForEachOther` |
| [V174. The receipt of an Ethereum payment that waits timed out](bug-V174-a-waiting-payments-receipt.md) | tools8/5, fixes9/5 | **open** | `TestTheReceiptOfAPaymentThatWaitsIsNull` and 1 more |
| [V175. A replaced Ethereum payment came back from the gateway that first took it](bug-V175-a-replaced-payment-from-another-gateway.md) | fixes9/1 | fixed | `TestAReplacedPaymentDoesNotComeBackFromTheGatewayThatFirstTookIt` |
| [V176. `eth_feeHistory` was null for a block whose results the node lacks](bug-V176-fee-history-is-null.md) | fixes9/4 | fixed | `TestARepairedNodeGivesAFormerBlocksOwnGasLimitOrAnError` |
