# B22. Old evidence at the handoff stopped every new validator

**Found by** an internal review, January 2027.

**How it showed.** The new validators were stock nodes that had state-synced. Evidence from before their snapshot got into one of the old set's last blocks. Each halted with `don't have header #5`, while its heartbeat still counted, and the old set handed over to nobody.

**Cause.** CometBFT needs the offence's header, and state sync fetches none. The gate's confirmation proves only that a node got past the arming.

**Fix.** From the block after the arming until L, the module sets `evidence.max_bytes` to zero. Evidence in any earlier block stops a node before it can confirm. [The decision](evidence-without-history.md) has the alternatives.

**Cost.** Evidence waits for those few blocks, and queries show the parameter as zero meanwhile.

**Tests.** `TestNoBlockHasEvidenceFromTheArmingUntilTheNewSetSigns`, `TestACancelledPlanLetsEvidenceInAgain` and `TestARestartFromAnExportKeepsTheLimitAndTheLastBlocksReport`. The check of a block's room in the module's other tests now requires zero in those blocks.
