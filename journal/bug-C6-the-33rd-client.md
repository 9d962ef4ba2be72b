# C6. The 33rd client was never kept, and expired ones counted

With 32 older clients, dead or made up by an endpoint, a live one got no handoff header, and no risk was raised. A host with over 200,000 clients seemed to have none.

A courier now keeps the 256 oldest live clients, and reports up to 32 dead ones. Beyond that it raises `crowded`. What they cost is bounded by [budgets](bug-C3-a-liar-empties-the-account.md). A client or route that no survey has listed for five minutes is dropped,
or sooner if its room is needed: to drop it at once would let one endpoint hide it. The directory reads the first 200,000.

`TestExpiredClientsDoNotKeepALiveOneFromTheHandoffHeader`, `TestAStrangersLiveClientsDoNotKeepALaterOneFromTheHandoffHeader`, `TestClientsThatALyingEndpointMadeUpDoNotKeepOutTheTrueOne` and `TestAHostWithVeryManyClientsStillGetsTheHandoffHeader` show it.

A survey costs two more queries for each client in use. Nothing tells an honest newcomer from a stranger's, so behind enough older live clients one [must still be named](bug-C23-clients-behind-a-strangers.md). The doctor [says when it would not be kept](bug-C12-a-tick-for-an-idle-courier.md).
