# F17. The service `ABCIQuery` went round the application's locks

**How it showed.** As a data race between such a call and a block.

**Cause.** The service calls BaseApp directly, with a path of the client's choosing.

**Fix.** By RPC and by gRPC alike, the request is decoded, and the locks are taken that its inner path needs.

**Test.** `TestTheServiceABCIQueryWaitsForACommit`.

**Cost.** Such calls wait for a commit, as they do by `abci_query`.
