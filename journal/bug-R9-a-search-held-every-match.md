# R9. One search for one result took memory in proportion to the index

**Found by** the internal test of answers, January 2027 (answers/7), and the internal review of the design.

**How it showed.** With 640,000 payments indexed, one `tx_search` with `per_page=1` took a node from 245 MB to 715 MB.

**Cause.** CometBFT's handlers have the index return every match, and then pick a page. We put off decoding the results, but still copied them.

**Fix.** The node has its own two handlers, with CometBFT's defaults and errors. The index reads in the order asked for, counts every match, and decodes only those on the page. It takes postings one run at a time, and a run has a greatest size.
A page of several matches may have 32 MB. The archive pages in the same way. The code that put off decoding is deleted.

An index from before adoption is searched by CometBFT's code, which cannot page. It is now given each transaction's place without its result, and is stopped once it has kept 500,000 keys.
Splitting such a search by height was rejected: each part would scan all the keys again, and an added bound changes how CometBFT reads the query.

The SDK's `GetTxsEvent` searches with a background context, so its work outlived the client. As an ABCI query it also held the application's lock. The node now calls that code itself, with the caller's context and no lock.

**Tests.** `TestASearchHoldsOnlyItsPageAndEndsWithItsClient`, `TestPagesInEitherOrderMakeUpTheWholeAnswer`, `TestASearchOfCometBFTsIndexFailsBeforeItHoldsTooMuch` and `TestTheSDKsSearchEndsWithItsCaller`.

**Cost.** A very wide search of an index from before adoption fails, where it used to take gigabytes. A chain's own replacement for `GetTxsEvent` is no longer called. Time still grows with the matches, since `total_count` needs them all.

With the same 640,000 payments, that call now takes the node from 229 MB to 240 MB.

**What is left.** A search by websocket runs to its end, since the socket is not read during a call: [R15](bug-R15-a-websockets-call-outlives-it.md). With gRPC off, the SDK's REST gateway drops the caller's context before the node sees it.
