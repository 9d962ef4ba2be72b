# M13. Four small faults in the module

**How it showed.** By reading.

**Cause.** The check of x/mint's turn missed slashing and evidence. A consumer that was given up was forgotten, so a later plan for it could never finish. A proof of the newest set went by the last plan's `max_silence`. A new plan kept the last one's reports of a backlog.

**Fix.** The first is [A9](bug-A9-turn.md). A consumer that has had its channel is remembered as spent, and a plan for it is refused. The proof goes by the plan's own terms. A plan clears the reports.

**Tests.** `TestAConsumerThatHasHadItsChannelCannotBePlannedOnceItIsGivenUp`, `TestAPlanForTheServingConsumerGoesByItsOwnMaxSilence`, `TestABacklogIsForgottenWithItsPlan`.

**Cost.** The provider source's genesis has one more field.

The doctor passed a draft for a spent consumer, which the chain would refuse only after the vote. The query `ConsumerRecord` now lists those, and the doctor refuses them, and any that the chain has left (`TestAConsumerIsSpentOnceTheChainHasGivenItUpOrLeftIt`).
