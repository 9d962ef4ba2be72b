# V14. A search by hash is empty between a commit and its indexing

An internal review found it from outside at 6cf9d34, on standard nodes and busy cores.

A node held two searches, for 7.5 and 5.8 s, while a block of 2,051 transactions was decided and executed. It then answered both with nothing, within 5 ms of each other, though that block had both payments and had been seen elsewhere 5.3 s before.
A wallet that polls again finds its payment.

**Cause,** by reading. The commit makes `lookUpSurely` sure, while the index is still a block behind. `lookUp` noted that only on a node that cannot speak for earlier blocks.

**Fix.** It notes it on any, so the search is held until the index has the block. That costs a poll the time of indexing one block. [V21](bug-V21-the-last-block.md) does the same for REST, and in a crowd.

**Test.** `TestASearchIsNotEmptyOnceTheNodeHasCommittedThePayment` failed before, and passes.
