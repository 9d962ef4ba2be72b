# T99. An archive that was reset fetched a recent state

Found by the internal test of incidents, January 2027.

**How it showed.** After `reset-state` or `unsafe-reset-all`, a node that was to keep everything, with state sync off, began at a snapshot. An unmodified node replays the chain.

**Cause.** Any node with a trust anchor and no state looked for one first.

**Fix.** With `min-retain-blocks = 0` and `pruning = "nothing"`, a node that could replay the chain does. If its peers have pruned, it fetches a state after all.

**Test.** `TestAnArchiveThatIsResetReplaysTheChain` failed before, for both commands.

**Cost.** The replay's time. Turn state sync on to avoid that.
