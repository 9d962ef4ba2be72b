# F35. `start --check` deleted a fast node's log

Found by an internal tester of [F34's fix](bug-F34-a-log-outlives-a-change-of-kind.md), which had made it. It was never released.

**How it showed.** An operator checked a standard node's settings beside a running fast node. `data/pending-txs` was gone, and after a kill a payment that only that node held was never saved.

**Cause.** The file was removed as the node's parts were chosen, which a check does too.

**Fix.** It is removed as the standard mempool is opened, which only a real start does, and still before any transaction can be refused.

**Test.** `TestSettingsCanBeCheckedBesideARunningNode` now asks for the file after a check, and failed before. The case itself now passes.

**Cost.** None.
