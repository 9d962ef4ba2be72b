# B167. A join during an upgrade that adds a store panicked at every start

**Found by** [an internal review](internal-review-36.md) of 0.4.0, on real nodes, five times in five.

**How it showed.** The chain halts at U for an upgrade that adds a store. A node on the chunked store joined or repaired itself with the new binary, and installed the state of U-2. It panicked with `version 30 has no store added`, and did so at each later `start` and `join`, until its databases were deleted.

**Cause.** A state that is too old was noticed only when a block failed on it. Here the application cannot even be loaded, so no intent was noted. Larkspur has no upgrade that adds a store, so no test met this.

**Fix.** A node whose application fails to build already tries again in a subprocess. If that fails too, and the node has never followed the chain from this state, it notes the same intent as for a failed block. It asks the RPC servers, with proofs, which upgrade that state awaits, so that it does not take another state from before it.

| Option | Verdict |
|---|---|
| Catch the second panic | No. Some daemons exit there, and do not panic. |
| Note no plan | No. The next offer can be U-1, and a node fetches again only once in a while. |
| Take no state below an upgrade for which the binary has a handler | Not built. It would also fix [B168](bug-B168-a-join-before-sdk-054.md), but the handlers are known only to an application that is built. |

**Cost.** A joiner whose application fails to load twice for another reason now fetches the state once more before it gives up. A setting that no application accepts still fails first, on an empty store.

**Left.** A backup from before the upgrade still panics under the new binary's `start`. `join` now gets it going. With snapshot extensions the load fails before the state is installed, which was not tried.

**Test.** `TestAJoinerWaitsForTheEndOfAHaltThatAddsAStore` failed with that panic before. The review's script no longer shows the bug for a joiner, a damaged node or a restored one.
