# T48. The chunked store gave no proof from an empty store

Found by an internal tester of clients and connectors. The page on the store had admitted it.

**How it showed.** A query with a proof, of a store with no entries, was an error. Stock IAVL said that the key was absent.

**Cause.** IAVL's tree refuses such a proof, and ours followed it. But the SDK's store gives one with no neighbours. ICS-23 refuses that, yet a client can still see from the rest of the proof that the store's root is the empty hash.

**Fix.** Our multistore gives the same bytes.

**Test.** `TestItAgreesWithTheStockMultistore` now asks an empty store too, and failed before.

**Cost.** None.
