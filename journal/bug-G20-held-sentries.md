# G20. A new set that started at L never voted, if a stock node joined its sentries

Since [K6](bug-K6-one-new-validator.md), a sentry holds L until it hears from a third of the next set, and across a stock node only votes can tell it. A validator that has just started votes without a roll call only if its sentry
has a stock peer at the validator's height. The sentry said that only of its own height, which was one lower. So each waited for the other, for good.

A sentry now says so of the next height too. `TestANewSetThatStartsAtTheLastBlockVotesThoughAStockNodeJoinsItsSentries` failed before, and passes. It costs nothing.
Now that new validators hold L too, the same word lets one that has just started commit it.
