# Speaking cross-chain validation ourselves

**The problem.** The provider source wrapped the consumer keeper of Interchain Security 7.0.1, which compiles on neither SDK 0.54 nor 0.55. A chain that served a provider could not have upgraded.

**Options.**

- *Patch ICS for each SDK.* A scratch copy needed an import rewrite and 74 changed lines, and passed our tests. But it is a fork.
- *No provider on later SDKs.* That was how the trees first built (a4e0e889). It strands every consumer on 0.53.
- *Write the rest of the consumer,* which was chosen. We already had the handshake, the updates, the proofs and leaving. What was left was the queue of downtime reports and its retry,
  the split of fees, the list of validators that x/slashing sees, the parameters and the genesis. Leaving and serving now share one function that sends rewards.

**What keeps ICS's names, and why.** The messages are in `changeover.ccv.v1`, so a program can link them beside ICS's, as the courier and the lab do. But two things are asked for by name.
Hermes reads a consumer's unbonding period from `interchain_security.ccv.consumer.v1.Query/QueryParams`. And a proposal that a chain has stored may hold that package's `MsgUpdateParams`, without which its proposals could not be listed or exported.
So those two, and the query of pending reports, keep their names. The cost is that no program can link both our source and ICS's consumer, and the baseline benchmark is built with the tag `icsconsumer`, which leaves ours out.
The queries `provider-info` and `next-fee-distribution` are gone: `consumer-record` tells the first, and the second read an account that is empty between blocks.

**How it was checked.**

- `x/changeover/provider/ccv/ics_test.go` holds each stored and sent message to ICS's bytes and JSON, each key to ICS's, and the refusal of parameters to ICS's.
- The module's tests of downtime, rewards, leaving, routes and genesis ran on the code before and after, with each block's app hash printed. 1,808 of 2,009 hashes were equal, which was every block of all but five tests.
  The tests' helper makes a list of validators in a map's order, and where those five first differed changed from run to run, so that is the likely cause. On 9 January the tests of providers and routes ran again on both sides of 7b4f3fd7, with the helpers sorted and the two flags below cleared. All 4,976 hashes were equal.
- The first two such comparisons differed nearly everywhere, and both times it was the tests: they made validators in a map's order, and the old ones' launch had two flags that ours do not read.
- `TestAgainstTheRealHub` and `TestLeavingTheRealHub` run it against the unmodified provider.

**One difference on purpose.** An export forgets that a report is travelling, so the report is sent and answered twice. By its source, ICS then drops the next report unsent, or panics if the answer is "later". Ours ignores an answer that is not to the head of the queue.
