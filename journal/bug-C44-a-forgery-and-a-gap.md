# C44. A forgery hid an event that the honest endpoint had not indexed (open)

Found by an internal tester of [C40](bug-C40-a-forgery-repeated.md)'s fix, and older than it. One endpoint forged error acknowledgements, and the other's index lacked the true ones. 29 of 34 refunds were unmade after up to 138 s.

**Cause.** The state was searched only once searches of the index had backed off to 2 s, and each forgery ended that backing off. Even then it was the preferred endpoint's state, which might be the liar's.

**Fix.** When an event that has failed is missing from the index of the endpoint whose turn it is, that endpoint's state and block results are read at once. This does not wait for the pace of one such search a second: an event that lost its turn would get the forgery again, and wait up to a minute.

**Test.** `TestAnEventThatHasFailedIsSoughtInTheStateOfAnEndpointThatNeverIndexedIt` failed before. In the tester's run, every refund is now made within 15 s.

**Cost.** Up to four searches of the state each time that such an event's message fails.

**Open.** If the honest endpoint has also pruned that block's state, only the sweep of its older results could find the event. There is one sweep for all events and endpoints, and it passes a block once in ten minutes, so the forgery still keeps it from running or from being heard. A cure needs a sweep for each endpoint, and a note of what each has found that no other can overwrite; that was not built. `TestAnEventThatHasFailedIsSoughtBelowTheOldestStateOfAnEndpointThatNeverIndexedIt` shows it. Taking the liar off the list ends the wait, and so does any other relayer.
