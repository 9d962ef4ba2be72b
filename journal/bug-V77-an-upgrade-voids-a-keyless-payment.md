# V77. The upgrade to SDK 0.54 voided payments that had code 0 and no public key

Seen by the internal test of the record, 9 January 2027, as a lead (record2): six such payments in two runs.

**How it showed.** Sixty payments that left out their key waited behind full blocks at the upgrade's halt. All had code 0, and the 45 that were left were never committed.

**Cause.** SDK 0.53.9 and 0.55.2 allow that, once the account has its key. In 0.54.3, `GetSigningTxData` follows the nil pointer, in a block as in a check.

**Fix.** On SDK 0.53, no receipt is enough for such a transaction, or for one that must follow it. The answer waits for the block.

**Test.** `TestNoReceiptIsEnoughForWhatTheNextSDKCannotRun` fails without it.

**Cost.** A client that leaves out its key, and waits for each answer, gets one transaction a block, and no code 0 in a stall.

**Not built.** To wait only while an upgrade is scheduled: one can be approved a block before its height. To mend the SDK's adapter: that changes the results of blocks, and is a fork of it.
An upgrade that changes the chain's own rules, as by removing a message, can still void what waits. No node can foresee that.
