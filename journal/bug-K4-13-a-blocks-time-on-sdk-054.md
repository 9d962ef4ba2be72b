# K4-13. On SDK 0.54, a vote's time can halt the chain (open)

**Found by** reading CometBFT's changelog (GHSA-xhmq-g59g-c4cv).

**How it shows.** In a commit of three of four equal validators, CometBFT 0.39.4 takes the earliest vote's time for the median. If that is no later than the last block's, no proposal with that commit is valid. It also counts nil votes. The test shows the median, and no network was run.

**Tried.** On 9 January the newest 0.39 was still 0.39.4.

**Weighed, and not built.** The later median would split our nodes from unmodified ones, which accept only the older. To drop a precommit that is no later than its block needs that block, and the vote can come first. A commit that others have made with that vote must also still be taken.

**Left to do.** Raise the pin when there is a release. Until then, go from SDK 0.53 to 0.55.

**Test.** `TestOneValidatorOfFourCannotDateABlock` is marked on 0.39.4 alone.
