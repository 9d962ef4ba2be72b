# B168. A joiner that takes a state from before SDK 0.54 is stuck (open)

**Found by** [an internal review](internal-review-36.md) of 0.4.0, on real nodes, four times in four.

**How it shows.** Validators of equal power upgrade from SDK 0.53 to 0.54. A node joins with the new binary while the newest snapshot is from before the upgrade. It refuses the next block with `invalid block time`, for ever, until its databases are deleted. With unequal powers it fetches a later state.

**Cause.** CometBFT 0.39 takes another median of the votes' times than 0.38.27 when the powers split evenly. `AcceptEitherTime` excuses only the upgrade's block. An earlier one fails before the application is called, and `OnRefusal` hears only of the application's failures.

**Not fixed,** and nothing was tried yet. Treat a first block that has a verified commit, and fails CometBFT's validation, as a refusal.

**Test.** None yet.
