# V47. On stock IAVL, a node that had joined answered for one older height from a part of its tree

Suspected by an internal review of [V35](bug-V35-absent-below-a-snapshot.md)'s fix, and then shown by the test.

**How it showed.** A store had two keys, and then lost one. A node that imported a later snapshot was asked for that key at the height where there had been two. It gave code 0 and no value, and `/subspace` an empty list.

**Cause.** A deletion can leave an older node as the root. IAVL imports it as the root of the version that made it too, so that version loads, which was all that V35's fix asked.

**Fix.** A height is read only if the node has the record of its commit, which it has from its snapshot on. Proofs already needed that record. So does a service's query, unless every store loads.

**Test.** `TestAKeyIsNotCalledAbsentAtTheHeightOfAnImportedRoot` failed before. The case was not run on real nodes.

**Cost.** One more read for such a query at a past height.
