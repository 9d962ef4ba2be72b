# M14. A restart from an export of L settled the changeover at once

**How it showed.** Found by an internal tester of the operator's tools. A chain that was older than its unbonding period was exported at L, and started on that file. Nine seconds later the changeover was settled, and governance could free the old stake.

**Cause.** The SDK's export keeps the first `genesis_time`, and CometBFT gives a chain's first block that time. The module counted from it. So did a late validator's grace, the day in which a former provider is paid, and a hold that began in that block.

**Fix.** No wait begins in a chain's first block. If that is L+1, the changeover counts as switched, and a provider is left, at L+2.

**Test.** `TestNoWaitIsCountedFromAnExportsOldGenesisTime` has the four cases. Each failed before its part of the fix.

**Cost.** One block, after such a restart. It changes what that block does.

**What failed on the way.** Putting off the switch alone ended grace at L+2, since it then had no beginning.
