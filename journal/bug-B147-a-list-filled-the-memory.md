# B147. One lying endpoint filled a courier's memory with a list

Found by an internal review of 0.4.0 (links-4), 10 January 2027.

**How it showed.** Pages of a million empty channels took the courier from 84 MB to 2 GB in 4 s.

**Cause.** Two bytes of protobuf decode to about a hundred, and nothing bounded a query's answer, a page or a list.

**Fix.** Every query's answer is measured before it is decoded: 16 MB, and 262,144 strings and messages at any depth. A simulation may have four times as many. A page may have twice the items that were asked for, since some of ibc-go's have one more, and a list 32 MB. The same run now peaks at 142 MB.

**Weighed.** `protowire` refuses numbers that the generated decoders accept, so a count by it could be stopped early. A lower bound on every answer to `abci_query` would also hit simulations and subspaces.

**Tests.** `TestAnEndpointCannotFillTheMemoryWithAList` and `TestFieldsAreCountedAsLenientlyAsTheyAreDecoded`.

**Cost.** One more reading of each answer. The text of one may still be 128 MB while it is read, as that of a search may, and the bounds are for each request, not for all together.
