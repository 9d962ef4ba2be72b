# B167. A join during an upgrade that adds a store panics at every start (open)

**Found by** [an internal review](internal-review-36.md) of 0.4.0, on real nodes, five times in five.

**How it shows.** The chain halts at U for an upgrade that adds a store. A node on the chunked store joins or repairs itself with the new binary, and installs the state of U-2. It panics with `version 30 has no store added`, and does so at each later `start` and `join`, until its databases are deleted. With no new store, it waits for a later state.

**Cause.** A state that is too old is noticed only when a block fails on it (`OnRefusal`). Here the application cannot even be loaded, so no intent is noted. Larkspur has no upgrade that adds a store, so no test met this.

**Not fixed,** and nothing was tried yet. Treat a failure to load an arriving state as a refusal, or take no state below an upgrade for which this binary has a handler. The second would also fix [B168](bug-B168-a-join-before-sdk-054.md).

**Test.** None yet.
