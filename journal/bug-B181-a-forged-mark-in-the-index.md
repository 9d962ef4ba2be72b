# B181. One transaction ended all searches by a key

**Found by** [an internal review](internal-review-37.md) of the fix of [B109](bug-B109-a-key-that-is-not-indexed.md), which caused it.

**How it showed.** A transaction named a counterparty's port that took a second to work out. Every node then refused searches by the recipient, for good, and blamed `index-events`.

**Cause.** The index marks a page that left a key out with a term of 48 bits, and believed the mark. Terms come from xxhash, which can be inverted. Everywhere else a term is only a hint of which page to read.

**Fix.** It is a hint here too. The page must have an attribute of that key which was left out. Indexes that have a forged mark need no repair.

A place for marks that no value can reach was weighed. Every term is a possible value's in the stored format, so that needs a new one.

**Cost.** Each forged mark costs a search of that key one page read, as any other collision does.

**Test.** `TestOnlyAnAttributeThatWasLeftOutRefusesASearch` failed before.
