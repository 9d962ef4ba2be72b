# U13. Scenarios that could never run were not refused

**How it showed.** `block_bytes` of 1 GB or 1 KB started a network that died or made no block. 200 million accounts were thought to need 282 MB of disk.

**Fix.** `block_bytes` must hold a header, a commit and a transaction, and be within CometBFT's limit. `state` is raised to what the accounts take, so the check of room, the report and the choice to replay all count them.

**Tests.** `TestAScenarioThatCannotRunIsRefused`, `TestTheNeedForDiskCountsTheAccounts`.

**Cost.** None.
