# G102. Two stalls lasted with tmkms

Found by an internal review of our dependencies, with tmkms 0.15.

**How they showed.** A validator that had lost its home in a stall took a warrant in the place of the next round's proposal. tmkms then refused its prevote for the real block, for ever. And [G62's fix](bug-G62-a-signer-that-is-ahead.md) did nothing with tmkms.

**Cause.** The guard knew only CometBFT's words for a refusal, and so did the test signer. tmkms refuses a second block anywhere in a round, with its error code 2, and hangs up when asked to go back.

**Fix.** Both count as a signer that has passed the step, so a late block gets G62's vote for nothing. To vote only for nothing in a warrant's round was proposed, and would cost CometBFT's signer a round that it does not need to lose.
A connection that breaks by chance is taken for a refusal too. That costs a vote for nothing, which is always safe. A precommit for a block is still asked for only after a refusal in words.

**Tests.** `testsigner.Strict` has tmkms's rules. `TestANodeVotesInTheRoundOfItsWarrantThoughTmkmsAllowsOneBlockARound` and `TestANodeVotesThoughTmkmsHasPassedTheStep` failed before. Both pass with the real tmkms too, if `$TMKMS` names it. The second then takes 60 s in place of 11, which was not traced; the client repeats each request that is hung up on.
With the real tmkms and four CometBFT nodes, on a crowded machine, the first stall ended after 33 s and the second after 36 s. That is one run of each. Three more never left the review's set-up, which waits for one moment of a round, and a fourth was stopped early. The review had watched them last for 100 s.

**Left as it was.** A hang-up does not say at which round the signer is. So a standby on tmkms cannot show that it shares the holder's signer, and needs the override in a stall.

**A hang-up that looked like a timeout.** The test of a passed step failed once in CI, and in 6 of 40 runs side by side. CometBFT's client gives the last error of 50 tries. A quarter of the time that was a broken pipe, which it calls a timeout, keeping only the cause's words. So the guard asked again in vain. It now goes by those words, and `TestAHangUpIsKnownThoughCometBFTCallsItATimeout` has the case.
