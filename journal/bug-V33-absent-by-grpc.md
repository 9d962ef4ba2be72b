# V33. V24 was still there by gRPC and REST

Found by an internal tester of clients and connectors.

**How it showed.** On stock IAVL, the service `ABCIQuery` called a key absent at a pruned height: by gRPC, by REST, and within the RPC's `abci_query`.

**Cause.** [V24's fix](bug-V24-absent-at-a-lost-height.md) stood between CometBFT and the application, and an application hands that service its own `Query`.

**Fix.** The fix has moved to `node/internal/storequery`, beneath the fast node's locks. On stock IAVL the node registers the SDK's service itself, with the mended `Query`.
To wrap the multistore would have been simpler, but BaseApp dates past queries only if it finds the SDK's own type.

**Test.** `TestStockIAVLAnswersForTheHeightThatIsNamedByEveryRoute` failed before, on both kinds of node.

**Cost.** On stock IAVL the application's `RegisterTendermintService` is not called, so whatever else it does there must move.
