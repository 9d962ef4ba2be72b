# S13. One page of a search has no bound in bytes

Found by listing every way into the node, January 2027. `block_search` with `per_page=100` loads a hundred blocks, which is 2 GB if they are full, and `tx_search` a hundred transactions.
The cause is that a page is bounded only in items, as in CometBFT. A bound needs the archive's own searches to ask for fewer when they are refused.

**Fix.** A page of several matches fails above 32 MB, with `ask for fewer`, and the archive then halves its span of packets. A page of one is always given.

**Tests.** `TestOnePageOfASearchIsBoundedInBytes`, which was marked as failing, and `TestOnlyAPageOfOneMayBeHuge`.
