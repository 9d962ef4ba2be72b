# J36. A full block ended a subscription, and a slow one could miss events unawares

**How it showed.** Found by [a check of the promises from outside](internal-review-15.md#the-promises-from-outside-at-80a8359). A websocket announced a block of 1,399 transactions, and not 313 of its payments.

**Cause.** A block's events are published faster than they can be encoded, into a buffer for 200. A burst of 1,399 ended the subscription in 6 tries of 6, and as often with CometBFT's own handler. Both sent an error each time, so that much was as on a stock node.
The record of that run keeps no errors, so whether that client got one is not known.

Reading showed two ways to lose events with no error, both taken over from CometBFT. An event that had waited 10 s for room on the socket was skipped, as a pause of the node can bring about. And the error itself was dropped if it found no room in time, which left the socket open and silent.
Those break the promise that a pause costs time and never a right answer.

**Fix.** An event that cannot be sent ends the subscription, and the error waits for as long as the connection lasts. A client that is not public may be 16,384 events further behind, for 10 s at a time.

**Tests.** `TestASubscriberHearsEveryTransactionOfAFullBlock` failed before, as did two cases of `TestASubscriberThatMissesEventsIsTold`. Its third keeps the new room from being used for long. The rehearsal was not run again for this.

**Cost.** 400 kB for each such subscription, and up to 20 s of events for a slow one. `experimental_close_on_slow_client` is now always on.
A public address has CometBFT's buffer still, since strangers could fill a larger one, and so may get that error in a full block.
