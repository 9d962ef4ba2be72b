# G37. After an override during the hold, a key could prevote twice at L+1

**How it showed.** Found by an internal tester of the fix of [K6's exception](bug-K6-one-new-validator.md), which made it. A key of both sets had prevoted at L+1, and was restored from a copy. Its node held L, and had that prevote from a peer.
The guard still offered an override. When the hold ended the key prevoted for another block, if `timeout_commit` was very short.

**Cause.** The hold keeps the next height's votes from consensus, which is where the guard looks for its key's.

**Fix.** The hold shows the guard such a vote as it takes it. That ends an override, and the guard offers none below that vote.

**Tests.** `TestAVoteAtTheNextHeightIsKeptThoughItIsTheFirstThatTheNodeHears` now requires the guard to be shown it, and did not pass before. `TestAVoteThatAHoldHasKeptEndsAnOverride` has the guard's side.

**Cost.** None.
