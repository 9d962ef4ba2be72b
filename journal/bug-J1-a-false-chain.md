# J1. RPC servers could put a joining node on a false chain

**How it showed.** With a true trusted hash and two lying servers, `join` became ready on another chain. With one liar of two, a false app hash was vouched for.

**Cause.** For a height below the trusted one, CometBFT's `light.Client` walks down by hashes, and never compares the end of the walk with the header that it was first given.
If it changes servers on the way, an honest one completes the lie.

**Fix.** `join` no longer uses that client. Each server proves its own answer: upwards by `light.Verify`, and downwards by parents' hashes, where the block at which the walk ends is the answer.
The answers are then held against each other. Two proven blocks at one height are a fork, and nothing is taken. An answer must also follow from the nearest lower block that another server has proven,
so validators who have left cannot lead a node past an honest server's tip.

**Tests.** `TestRPCServersCannotLeadAJoinerOntoAnotherChain`, `TestAHeaderBelowTheTrustedHeightIsTheChains`, `TestOneLyingServerOfTwoCannotHaveAFalseAppHashVouchedFor`, `TestOneHonestServerOfTwoShowsUpAForkByValidatorsWhoHaveLeft`.

**Cost.** Signatures are checked once for each server. A fork is logged, and no evidence of it is sent to the servers, as CometBFT's client would have.
