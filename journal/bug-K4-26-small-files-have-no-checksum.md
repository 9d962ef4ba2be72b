# K4-26. One flipped bit in a small file stops a node

Found by the internal tests of the known bugs and of the operator's tools, January 2027 (known/K4-26, operator/6).

**How it shows.** In `format.json`, the node never starts. In `trust_anchor.json`, it refuses queries until the chain reaches the false height.

**Cause.** Neither file has a checksum.

**Open.** No fix has been tried yet. `TestAFlippedBitIsNotTakenForANewerFormat` and `TestAnAnchorWithAFlippedBitIsNotBelieved` are marked.
