# V150. A fee in a restricted token halted a consumer

**Found by** the internal test of adopters, January 2027, by reading.

**How it showed.** With a send restriction that kept a token out of one of the consumer's accounts, one fee in it failed the block. A treasury's collection failed likewise.

**Cause.** Whole balances were moved in one send, and the bank's error was the block's.

**Fix.** `community.Move` tries the whole, and then each token. One that is refused stays where it is, and stakers are credited only with what reached x/distribution. A share that the provider's account may not hold goes to the stakers. Where the bank refuses nothing, the state is as before.

**Test.** `TestAFeeInARestrictedTokenDoesNotHaltAConsumer` and `TestATreasuryPassesOverATokenThatItMayNotHold` failed before the fix.

**Cost.** A refused token is tried again in every block. The transfer to x/distribution now comes before the events of rewards. x/distribution's own turn, and the tax for x/protocolpool, still fail on such a token, as on an unmodified chain.
