# S16. Hermes could not list a channel with over 50,000 packets

**Found by** the internal test of these fixes, 9 January (answers2/3). The fix of [S10](bug-S10-grpc-and-rest-had-no-total.md) caused it.

**How it showed.** With 50,001 commitments, about 3 MB, `hermes query packet commitments` got `the answer has more than 50000 items`. That command cannot follow `next_key`.

**Cause.** The bound counted items, whatever their size.

**Fix.** If a list goes on after 50,000 items, a call by gRPC is run again with as many as would fit in 32 MB at that size, and at most a million. It still fails rather than give a part for the whole. Only the answer that is sent sets the header with the height.

Joining pages was rejected: they could be of different heights, and a reply's other repeated fields would be doubled. An `abci_query` keeps the old bound, since blocks may wait for it.

**Test.** `TestALongListOfSmallItemsIsGivenWholeByGRPC`.

**Cost.** The first 50,000 items of such a list are read twice. The 32 MB are an estimate, which larger items later in the list can exceed. S10's peaks of memory were not measured again.
