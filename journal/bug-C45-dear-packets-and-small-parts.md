# C45. One sender of dear packets could take most of a handoff's small parts

Found by an internal tester of [C42's fix](bug-C42-parts-too-small.md), before which such parts paid for nothing.

**How it showed.** With a `daily_gas` of 100 million, 20 honest endpoints of the chain, and one down on it and on the link, one account sent transfers whose memos made each cost 1.1 million gas. It got 77.7 of the 96.25 million that were open, where about half is promised. With plain transfers it got 53.0.

**Cause.** The free half and the shares were counted for each part. So the message that crosses the half, and the one that overruns the share, were granted once for each.

**Fix.** A message is no longer charged to one part. What each open part has *left*, of its free half and of the sender's share, is added up, and the message is divided among them (`tally.go`).
So the half is crossed once, and a share is overrun once. A part that liars had spent early has nothing left, so it adds nothing and takes nothing away. To add up what was *spent* would have let it use up an honest part's free half.

This replaces C42's overdrafts and its choice of the least used part. No part is exceeded any more, and small parts no longer mean small batches.

**Tests.** `TestOneSenderOfDearPacketsGetsHalfOfManySmallParts` failed before, with 77 million. `TestPartsThatWereSpentEarlyCountAgainstNobodyAtTheHandoff` shows that liars' parts cost a sender nothing later.
In the tester's run on real chains, that sender now gets 50.5 million of 96.25, and 48.5 with plain transfers.

**Cost.** While only some parts are open, the budget that a courier reports is their sum with the everyday quarter, and not the one that it would charge next. Two assertions of C32's test now expect that sum. The spending file is unchanged.

**Limits.** Liars that open their own parts one after another, each once the last is spent, can still let one sender have most of *those*.
