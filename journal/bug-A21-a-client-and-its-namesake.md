# A21. No node could start from an export if a v2 client had its counterparty's id

Found by an internal tester. It broke D53. It is a flaw of ibc-go 10.7, and has not been reported to its maintainers.

**How it showed.** `export` succeeded, and every node then panicked in `InitChain`. `07-tendermint-0` at both ends is the usual first link, and any stranger can register one.

**Cause.** ibc-go accepts such a counterparty in a transaction, and refuses it in a genesis file.

**Fix.** The example chain's export leaves those entries out. The same records are among the clients' metadata, and come back from there. An export is each chain's own code, so another chain must do likewise, as [the guide](../docs/adopting.md) now says.

**Test.** `TestAnExportStartsThoughAClientHasItsCounterpartysID` panicked before. The tester's script now passes.

**Cost.** None.
