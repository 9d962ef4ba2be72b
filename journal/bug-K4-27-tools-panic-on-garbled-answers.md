# K4-27. `status`, `doctor` and `export` panic on garbled answers

Found by an earlier internal review, and shown in January 2027 (known/K4-27-panics-on-garbled-answers): 19 of about 1,600 changes to one field of an answer.

**Cause.** An amount that an answer leaves out is nil, and the SDK's arithmetic panics on that, as it does on a coin with no name.

**Fix.** Each amount is checked where it enters: a validator's stake, the supply, what is minted, the community pool, and also the least deposit, which the script did not reach. The error names it.
Reading a chain for a picture or for the doctor also turns any other panic into an error.

One check of every amount in every answer was rejected, since an older chain rightly leaves out those that its SDK lacks. Taking them for zero would have made the doctor say that nothing is minted.

**Tests.** `TestAnAnswerThatLacksAnAmountCausesNoPanic` and `TestAGarbledAnswerAboutStakeIsAnError` failed before.
