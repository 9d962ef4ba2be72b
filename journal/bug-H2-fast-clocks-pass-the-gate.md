# H2. New validators with fast clocks pass the gate, and halt the chain

Found by the internal test of power and clocks, January 2027 (power/3).

**How it showed.** Two of three new validators were nine minutes fast. They dated L+2, the third would not prevote for it, and mending the clocks did not help.

**Cause.** CometBFT refuses a block that is over `block_time_tolerance` ahead. A heartbeat said nothing of the clock that would date the node's votes.

**Fix.** A node sends no heartbeat while its clock is over half of the tolerance ahead of the last commit's time, or a quarter behind (`transition/clock.go`), and says so under `uncounted`. Any two ready validators are then within the tolerance of each other.

**Tests.** `TestANewValidatorWhoseClockIsFarFromTheChainsIsNotCounted`.

**Cost.** The gate stays shut until such clocks are mended, and also if it is the old set's clocks that are wrong. A node that finishes a block over 30 s after its commit sends no heartbeat after that block. A clock that goes wrong after the last heartbeat is not caught.

**On the way.** Dating votes by the node's estimate of the validators' time was set aside unbuilt. That estimate needs `rpc_servers`, and after the handoff it would be of the node's own votes.
