# B109. A search by a key that was not indexed found nothing

**Found by** an internal review of 0.4.0, on the EVM example.

**How it showed.** A node set `index-events` as the checklist asks. It answered each Ethereum transfer, which had succeeded, with "another transaction has used nonce 0, so it will never run". Its receipt was `null`. A relayer's search for packets would have come back as empty.

**Cause.** The index left out what the application had marked so, and searched the rest as if it were whole. The example rightly took an empty answer for proof.

**Fix.** Such a search fails, and names the key. The index now notes each page in which a key was left out, so the answer stays right after the setting has changed. It also goes by the present setting, for the blocks that 0.4.0 or CometBFT indexed. The archive answers for packets, as on a node with no index. The example says that it cannot tell, and why.

To ignore the setting, and index everything, would make new blocks searchable at little cost. The old blocks would still need this check.

**What is left.** If an operator cleared the setting before this version, the blocks that were indexed under it have no such note. Deleting `data/index.db` makes them anew, where the node still has their results.

**Tests.** `TestASearchByAKeyThatWasNotIndexedFailsAndSaysSo` failed before. The comparison with CometBFT's index has attributes that are not indexed, so it now calls the index's search directly, with the same queries and assertions. So does `TestASearchMissesNothingWhenItsRunsAreMergedUnderIt`, whose merge would otherwise come during the new check, and not during the search.

**Cost.** A search reads one more bucket of postings for each key. With `index-events`, each page has one more posting for each key that is left out.
