# V23. `GetTx` said a bare "not found" by any route but gRPC

Found by an internal tester of clients and connectors.

**How it showed.** A node that had pruned a payment's block told CosmJS `tx not found`, and told REST so too if gRPC was off.

**Cause.** The SDK replaces any error that has those words. The node put its own back only in the gRPC server, and not even there if the transaction had been indexed meanwhile.

**Fix.** On every route the node looks first, and answers by itself if it finds nothing. The codes are as before.

**Test.** `TestAChainThatBeganFromAnExportDeniesNoEarlierPaymentByAnyRoute` fails without it.

**Cost.** A transaction that is found is looked up twice.
