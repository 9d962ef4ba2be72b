# S10. gRPC and REST bounded no total of memory, and a page could be the whole state

**Found** by listing every way into the node after [S7](bug-S7-one-query-reads-a-whole-store.md) and [S8](bug-S8-past-the-rpcs-memory-limit.md). The internal test of inputs, January 2027, had a lead: a `Simulate` of 10 MB takes 1 GB, and any number ran at once.

**Cause.** The SDK bounds one message. It obeys any `pagination.limit`, and gRPC takes any number of calls.

**Fix.** REST takes the RPC's room. gRPC has its own, for requests that are coming in, queries that run, and answers that are unread. Large queries take turns, by every interface. A page has at most 50,000 items. [The manual](../node/limits.md) has the figures.

| Option | Why not |
|---|---|
| Refuse a large `pagination.limit` | Relayers ask for everything, of lists that are short. |
| Shorten the page silently | They would take it for the whole list. So the query fails if there is a next page. |
| Bound the bytes that a query reads | Counting a list, or listing IBC clients, reads much and keeps little. |
| Count a request's nested fields | Without its schema, a field that does not parse must be taken for bytes, and gogoproto parses more than protowire does. |

**Measured,** once, on a standard validator with 4 cores, 500,000 accounts, 300 MB of state and 0.5 s blocks. Forty clients sent each request at once, and went after 12 s. The manual gives such a node 5,240 MB.

| Request | Peak MB | Longest wait for a block |
|---|---|---|
| All accounts, by gRPC | 766 | 0.5 s |
| A count of all accounts, by gRPC; by `abci_query` | 471; 417 | 0.5 s; 1.2 s |
| 50,000 accounts, by `abci_query`; by REST | 535; 1,750 | 0.6 s; 0.7 s |
| A whole store's `/subspace` | 544 | 0.7 s |
| `Simulate` of empty messages: 10 MB by gRPC; 4 MB by `abci_query` | 2,046; 1,571 | 0.5 s; 1.0 s |
| `BroadcastTx` of empty signers: 10 MB; 1 MB | 1,325; 896 | 0.5 s; 1.2 s |
| `TxDecode`; `TxEncodeAmino`, of about 10 MB | 1,430; 1,725 | 0.6 s |

**Tests.** Each fails with its part of the fix taken out: `TestAQueryForEverythingIsAnsweredWholeOrRefused`, `TestLargeRequestsAreDecodedAFewAtATime`, `TestCallsWhoseRequestsNeverComeTakeRoom` and `TestOnlyAClientThatLeavesItsAnswersUnreadLosesItsConnection`.

**Cost.** A list of over 50,000 items must be read in pages ([S16](bug-S16-hermes-and-a-long-list.md) eased that for gRPC). Behind the gateway all REST clients are one address, so one of them can make the others' queries wait or fail.
