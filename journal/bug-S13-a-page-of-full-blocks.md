# S13. One page of a search has no bound in bytes

Found by listing every way into the node, January 2027. `block_search` with `per_page=100` loads a hundred blocks, which is 2 GB if they are full, and `tx_search` a hundred transactions.
The cause is that a page is bounded only in items, as in CometBFT. A bound needs the archive's own searches to ask for fewer when they are refused.
Open: not yet tried. `TestOnePageOfASearchIsBoundedInBytes` is marked.
