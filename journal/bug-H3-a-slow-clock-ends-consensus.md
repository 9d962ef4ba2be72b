# H3. A clock that is slow for a moment ends a node's consensus

Found by the internal test of power and clocks, January 2027 (power/2).

**How it showed.** A validator's clock was 90 s slow for three seconds. It logged `CONSENSUS FAILURE`, stayed up, and never voted again.

**Cause.** CometBFT applies `block_time_tolerance` to a block that a quorum has voted for, and panics. In block sync it drops the peer that sent it.

**Fix.** The node turns that check off in CometBFT, and applies the same setting to its own prevote (`application/blocktime.go`).

**Tests.** `TestANodeWithASlowClockFollowsAQuorumButPrevotesForNoBlockFromItsFuture`.

**Cost.** A node now follows a quorum whose blocks are dated in its future, where an unmodified one stops. The flaw has not been reported to CometBFT.
