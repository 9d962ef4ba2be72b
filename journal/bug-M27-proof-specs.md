# M27. The chain did not check a client's proof specs

**Found by** an internal review, as K4-12.

**How it showed.** By reading, and then in a test: a plan could name a client with looser proof specs than the SDK's. Only `changeover doctor` looked.

**Cause.** Whoever makes a client chooses its specs, and an upgrade of the client can change them.

**Fix.** A follower checks them at approval, at each proof and in each block. A plan for a provider is checked at approval. The doctor calls the same function. It compares every field, since `SpecEquals` leaves out the bounds on prefixes.

**Tests.** `TestAClientThatChecksProofsByOtherRulesProvesNothing`.

**Cost.** A chain with another kind of store cannot be followed.
