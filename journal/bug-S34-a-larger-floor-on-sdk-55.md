# S34. On SDK 0.55, a stranger's block could have 61 MB whatever the chain's limit

**Found by** `make sdk55-test`, among [the long checks](internal-review-27.md#the-long-checks) of 9 January.

**How it showed.** A stranger's block of 32 MB was received whole, where [the limit](../node/limits.md) was 29 MB.

**Cause.** [S6's bound](bug-S6-one-block-takes-gigabytes.md) was in force, but its floor was CometBFT's default `max_bytes`. CometBFT 0.40 raised that from 21 MB to 53, to hold 10,000 post-quantum signatures.

**Fix.** The floor is our own constant, in `catchup/bounds.go`. The library's other uses of CometBFT's default parameters make genesis files, and bound nothing.

**Test.** `TestOnlyAConfiguredPeerMaySendMoreThanTheChainsBlocksHold`, unchanged, failed on SDK 0.55.

**Cost.** S6's, now on SDK 0.55 too. A chain that keeps that release's default `max_bytes` still allows a stranger 61 MB, since its own blocks may be that large.
