# V60. An accepted Ethereum payment was dropped after 8 s of a high base fee

Found by the internal test of adopters, January 2027 (adopters/4).

**How it showed.** The fee was above its price for half a minute. Afterwards no node had it.

**Cause.** The state does not show when such a transaction has ended, so any refusal of 8 s was taken for its end.

**Fix.** It has the hour, like any other. The index says whether it has run, which keeps a restart from owing for an hour all that the log still listed.

**Test.** `TestWhatIsOwedIsGivenUpOnlyAfterAnHourAndManyBlocksOfRefusals` and `TestNoCodeZeroIsLostInASeededModel` fail with the 8 s put back, and `TestWhatTheStateCannotTraceLeavesOnceTheIndexShowsThatItRan` without the lookup.

**Cost.** One that was replaced stays in the log for an hour, and is offered every 8 s.
