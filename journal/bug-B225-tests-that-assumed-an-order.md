# B225. Tests that took one order of events for the only one

**Found by** CI, and then by reading the newest tests and running them under pauses. Each of these failed a correct product.

## A search was refused for a later block than the payment's

**How it showed.** `TestASearchByAKeyThatWasNotIndexedFailsAndSaysSo` expected "did not index message.sender in block 2", and got "in block 3".

**Cause.** The index names the last block that left the key out. A validator sends a claim to its lease as it starts, which is a transaction with a `message.sender` too. It usually lands with the test's payment or before it. Each of six failures had the payment in one block and the claim in the next, so the index was right.

| | Runs | Failures |
|---|---|---|
| As it was, four at once | 12 | 1 |
| With the claim put off by up to 100 ms | 12 | 5 |
| Mended, with the claim put off | 12 | 0 |

**Fix.** The test requires the payment's block from a search that ends there. For a search with no end, it finds the last such block in `block_results`, and requires that one.
