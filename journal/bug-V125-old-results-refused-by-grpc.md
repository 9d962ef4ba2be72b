# V125. A node that was behind refused old results by gRPC

**Found** by the internal review of dependencies, January 2027.

**Cause.** SDK 0.54's `GetBlockResults` names a height, but the gate took it for a query of the latest state.

**Fix.** It is gated like `GetBlockByHeight`, and its results like `block_results`.

**Test.** `TestANodeThatIsBehindGivesAnOldBlocksResultsByGRPC` fails without it. It asks the gate alone.
