# C41. An endpoint that had a batch split had a channel closed over an acknowledgement

Found by an internal tester of [C39](bug-C39-a-hidden-commitment.md)'s fix. One endpoint said that an acknowledgement and the timeout after it took too much gas together.
The courier sent them apart. The endpoint dropped the first and said that it was in a block, and the timeout then closed the ordered channel. Confirming a channel's closing had the same hole, whether it was ordered or not.

**Cause.** The check of a closing counts the acknowledgements that are planned before it as landed, which is so only if they share its transaction. The second half of a batch went once the first was delivered, and that is one endpoint's word.

**Fix.** A closing is left out of the second half if it depends on anything in the first. The next pass checks it afresh. One that depends on nothing there still goes, so that other channels' traffic cannot hold it up.

**Test.** `TestAnEndpointThatSplitsABatchCannotHaveTheChannelClosedOverItsFirstHalf` failed before, in all three ways.

**Cost.** When a batch has to be halved, a closing may wait for the next pass, and so may the later refunds of an ordered channel.
