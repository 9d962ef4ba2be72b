# C44. A forgery hid an event that the honest endpoint had not indexed

Found by an internal tester of [C40](bug-C40-a-forgery-repeated.md)'s fix, and older than it. One endpoint forged error acknowledgements, and the other's index lacked the true ones. 29 of 34 refunds were unmade after up to 138 s.

**Cause.** The state was searched only once searches of the index had backed off to 2 s, and each forgery ended that backing off. Even then it was the preferred endpoint's state, which might be the liar's.

**Fix.** When an event that has failed is missing from the index of the endpoint whose turn it is, that endpoint's state and block results are read at once. This does not wait for the pace of one such search a second: an event that lost its turn would get the forgery again, and wait up to a minute.

**Test.** `TestAnEventThatHasFailedIsSoughtInTheStateOfAnEndpointThatNeverIndexedIt` failed before. In the tester's run, every refund is now made within 15 s.

**Cost.** Up to four searches of the state each time that such an event's message fails.

## Where that block's state was pruned too

Only [the sweep](bug-K2-unindexed-and-pruned.md) of older results could then find the event. There was one for all events and endpoints, and the forgery kept it from running or from being heard.

**Fix.** An event that has failed keeps its own place in each endpoint's results, and in that endpoint's turn reads on from there, down from the oldest state. Once it is found the place stays, so no other endpoint can undo the work.

A forged *send* had the same effect by another way: it does not fit its commitment, so it was dropped untried, never counted as failed, and was fetched from the liar again. An event that a search for it brings, and that does not fit, is now sought in turns too, with no wait.

**What failed.** The first attempt had one sweep for each endpoint, and a note of what each had found. It passed the tests, but on real chains 18 and 25 of 35 refunds were unmade after 100 s. A sweep only goes down, so it missed every block that was pruned after it had begun.

**Tests.** `TestAnEventThatHasFailedIsSoughtBelowTheOldestStateOfAnEndpointThatNeverIndexedIt`, `TestASearchOfAnEndpointsOlderBlocksGoesOnFromTurnToTurn` and `TestAnEventThatDoesNotFitIsSoughtOfAnEndpointThatNeverIndexedIt` failed before.
In the tester's run with nodes that keep four states, 10 and 18 of 35 refunds were unmade after 100 s. Now each is made within 16 s.

**Cost.** Such an event reads up to 200 blocks, for a second at most, in each turn of an endpoint whose index lacks it, and events do not share that work. A forged acknowledgement can keep turns a minute apart, so a block far below the oldest state takes long to reach.
An endpoint that lists false commitments can have true events sought one by one, 200 more for each pass.

**What failed on the way.** An internal tester had the honest endpoint fail `block_results` for ten seconds, and 5 of 14 refunds were never made. The event's own block had not been read, and its place was set just below that block, from where it only goes down.
The place now begins at that block, which costs one more reading. `TestABlockThatCouldNotBeReadOnceIsReadAgain` failed before.
