# F28. Fast validators that disagreed ran through rounds, and then waited for far longer

**How it showed.** Found by an internal tester of the operator's tools. Four fast validators executed a block differently, two against two, and after 30 s were in round 310. Once they were mended, with one still down, the chain stood still for 158 s (4.7).

**Cause.** A round ended as soon as a third had voted for no block. CometBFT's timeouts grow with the round all the same, and a proposer that has voted at this height gets the whole of its own.

**Fix.** After a height's first eight rounds, a round ends early only if its proposer has not been voting. A limit for every proposer would have made many absent ones in a row cost in proportion to their square again.

**Test.** `TestFastValidatorsThatDisagreeDoNotRunThroughRounds` saw 35 rounds in 2 s before, where 4 are allowed. The tester's run is now in round 10 after 30 s, and had made over 40 blocks 25 s after the repair.

**Cost.** From the ninth round on, a lost round of a present proposer takes as long as on a standard node. Timeouts still grow through a long halt, as they do there.
