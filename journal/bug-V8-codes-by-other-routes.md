# V8. A fast node gave a code from an old state by `broadcast_tx_commit` and `check_tx`

A node that was cut off told a good payment `insufficient funds`, because only `broadcast_tx_sync` turned a refusal into `catching up` when the next block was overdue. Both `CheckTx` methods now do too, the second on
either kind of node, and a node that is not caught up always counts as overdue. In a stall, a bad transaction therefore gets no code by these routes either. The test is `TestAFastNodeWhoseStateMayBeOldGivesNoCodeByAnyRoute`.
