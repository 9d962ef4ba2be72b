# V164. A search by the SDK lacked its last blocks, if the node reached the tip meanwhile

**Found by** the repeat of the internal test of clients' records, 9 January.

**How it showed.** Once, on a crowded machine, `GetTxsEvent` for heights 134 to 140 gave a total of 247 where the chain has 267. A search just before it, at the same node, was told `catching up`.

**Cause.** The SDK's search comes back to the node in process, where it may not wait for a block, so it waits beforehand. If the node was behind, that step neither waited nor refused, and left the refusal to the search.
A node that reached the tip in between then answered from the blocks that it had. An EVM's own searches took the same way.

**Fix.** `txindex.SearchInProcess` keeps the first verdict. Such a search is refused unless it has found the one occurrence that its query names.

**Test.** `TestASearchThatWasNotWaitedForGivesOnlyWhatNoLaterBlockCanChange` puts the answer of a node at the tip behind the verdict of one that is not.

**What failed on the way.** The gap is some microseconds on an idle machine, and 32 clients never hit it while a follower lost and regained the tip in a stall.
With a pause of 20 ms patched into it, all 32 got an answer for blocks that did not exist, in four runs of four. With the fix and that pause, none did. So the recorded case fits this cause, but was not seen again on the unchanged programs.
The first fix let the search's own errors through, and an internal reader showed that "page should be within" then told of a false end. `TestASearchThatWasNotWaitedForDoesNotSayWhereItsPagesEnd` covers that.

**Cost.** A search in that gap must be sent again.
