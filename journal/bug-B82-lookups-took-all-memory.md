# B82. One client's lookups took all memory, and one REST client broke REST for all

**Found** by an internal review of 0.4.0.

**How it showed.** One connection asked 3,000 times at once for a transaction of 705 kB, and the node passed 5.5 GB in 30 s. By REST it took 4.6 GB. And while one client read a large block by REST, other wallets' queries failed with `error reading from server: EOF`.

**Cause.** Only searches and large requests had turns, so any other method ran 4,000 at once. Room was taken once the answer was encoded. REST's JSON came after all of that. REST reached gRPC by one connection from the node to itself, so the node took all its clients for one, and hung up on that.

**Fix.**

- `limits.turnsFor` has a kind of turn for every method, known or not. The turn covers the work and the encoding. One address may have only half of the turns for lookups, simulations and queries.
- REST calls gRPC's methods within the process (`api/owncalls.go`), even if gRPC is turned off. So the call keeps its client's address, and its turn lasts until the JSON has room. An application's own routes get a turn from the listener.
- An answer takes its room before its turn ends. Those that find none, and must be read in 5 s, now have a total too (`rpc/unread.go`). gRPC-web's answers take gRPC's room, since in base64 they came in pieces too small to count.

| Option | Why not |
|---|---|
| Reserve bytes by an estimate for each method | One method's answers differ by a factor of 10,000, and the SDK does not say before it has decoded. |
| One kind of turn for all | A few queries that count a store for a minute would hold up every lookup. |
| Let any turn lapse after 2 s, as the RPC's do | Work slows down as more of it runs, so more lapses. Only queries of the state may lapse, up to a total. |
| Pass the client's address in a header to the node's own connection | The turn could not then cover the JSON, and the connection could still be displaced. |

**Measured,** once, on two cores. The 3,000 lookups took the node from 240 to 1,723 MB, within the 2,040 that it aims at, and blocks stayed 1.0 s apart. The reader of blocks got 7,671 answers, against under 600, and none of the wallets' 15,000 queries failed.

**Tests.** `TestEveryMethodOfAnApplicationWaitsForATurnBeforeAnyWork` and `TestEveryRouteOfTheRPCWaitsForATurn` walk what is registered. Also `TestHoweverManyCallsComeAndHoweverSlowOnlyFewRunAndOneAddressLeavesRoom`, `TestRESTNeedsNoConnectionFromTheNodeToItself` and `TestAnswersThatFindNoRoomHaveABoundTooAndOneTextCountsOnce`. `TestLargeRequestsAreDecodedAFewAtATime` asserted that 40 small simulations run at once, and now that four do.

**Cost.** A proxy is one address, so it runs four lookups, four simulations and sixteen queries at once. REST's queries no longer show in gRPC's OpenTelemetry figures.
