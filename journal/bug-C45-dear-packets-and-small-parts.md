# C45. One sender of dear packets can take most of a handoff's small parts (open)

Found by an internal tester of [C42's fix](bug-C42-parts-too-small.md), before which such parts paid for nothing.

**How it showed.** With a `daily_gas` of 100 million, 20 honest endpoints of the chain, and one down on it and on the link, one account sent transfers whose memos made each cost 1.1 million gas. It got 77.7 of the 96.25 million that were open, where about half is promised. With plain transfers it got 53.0.

**Cause.** The free half and the shares are counted for each part. So the message that crosses the half, and the one that overruns the share, are granted once for each.

**Why it is open.** No fix has been tried. A sender's share could be counted across all the open parts, but what a liar's part paid for early must then not count against that sender at the real handoff.

**What helps.** A larger `daily_gas`. By the arithmetic, the excess is small once a part is well over 10 million, as it is by default.

**Test.** `TestOneSenderOfDearPacketsGetsHalfOfManySmallParts` is expected to fail.
