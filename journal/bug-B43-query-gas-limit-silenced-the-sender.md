# B43. `query-gas-limit` silenced a stock node's sender

**Found by** an internal review. It is M39 again, which was mended for our nodes alone.

**How it showed.** With 180 validators and a limit of 300,000, healthy validators were never counted, and two clean stops gave no notice and stalled the chain.

**Cause.** The sender asks through `abci_query`, and the module reads every bonded validator to answer.

**Fix.** The module's queries of its sets have no limit on gas, unless a transaction makes them. Their work is what each block does anyway. That also serves `changeover heartbeats`, `leave` and the doctor, which a private path in the daemon would not. A stop also [asks again after an error](bug-B42-told-to-leave-while-needed.md).

**Cost.** The setting no longer bounds those queries. The size of the sets does.

**Test.** `TestAQueryGasLimitDoesNotKeepTheSenderFromAsking`.
