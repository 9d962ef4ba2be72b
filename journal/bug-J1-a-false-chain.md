# J1. RPC servers could put a joining node on a false chain

**How it showed.** With a true trusted hash and two lying servers, `join` became ready on another chain. With one liar of two, a false app hash was vouched for.

**Cause.** For a height below the trusted one, CometBFT's `light.Client` walks down by hashes, and never compares the end of the walk with the header that it was first given.
If it changes servers on the way, an honest one completes the lie.

**Fix.** `join` no longer uses that client. Each server proves its own answer: upwards by `light.Verify`, and downwards by parents' hashes, where the block at which the walk ends is the answer.
The answers are then held against each other. Two proven blocks at one height are a fork, and nothing is taken. An answer must also follow from the nearest lower block that another server has proven,
so validators who have left cannot lead a node past the tip that an honest server has proven.

**What the first fix lost.** An internal review forked a joiner with the keys of validators who had left, beside an honest server that was running. CometBFT's client waits for every witness and needs one to agree; ours did neither.
The honest server counted for nothing if it took 2 s longer than the liar, or had pruned the trusted block or the one sought, or if the trusted hash was itself of the fork. And a false tip below the true one had the true one dropped.
Now the answer that a node starts from waits for every server. If only one proves it, it must also fit the latest block that each other shows, proven or not (`join/witness.go`).

**Tests.** `TestRPCServersCannotLeadAJoinerOntoAnotherChain`, `TestAHeaderBelowTheTrustedHeightIsTheChains`, `TestOneLyingServerOfTwoCannotHaveAFalseAppHashVouchedFor`, and those of `join/witness_test.go`.

**Cost.** Signatures are checked once for each server. A fork is logged, and no evidence of it is sent to the servers, as CometBFT's client would have.
Of two servers, one that shows a chain of its own making holds the node up until a third is named, as it does with CometBFT's client.
