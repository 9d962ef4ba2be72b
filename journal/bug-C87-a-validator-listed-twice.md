# C87. One answer that listed a validator twice crashed a courier

Found by `FuzzValidatorList` in its first minute, 9 January 2027.

**Cause.** CometBFT panics when it compares a validator with itself, as it does in building a set. So any endpoint could end a courier, or a tool. A node's own light client already recovers from that.

**Fix.** Such a list is refused where answers enter, and again once its pages are joined.

**Test.** The input is now a seed of that target.
