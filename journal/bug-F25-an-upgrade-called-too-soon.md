# F25. A fast node called for an upgrade before it had voted for that block

**How it showed.** Found by an internal tester, who killed nodes as soon as they wrote `upgrade-info.json`, as a supervisor does. Half of the power was gone before the block was decided, and the standard nodes never wrote the file.

**Cause.** A fast node executes a block while it is voted on. At an upgrade's height that is when x/upgrade writes the file. Any application with the SDK's optimistic execution does the same.

**Fix.** The block at a plan's height is executed only once it is decided. BaseApp has no switch for that. It executes from the request that it has shown the proposal's handler, so the wiring takes the height and the hash out of that request once it is accepted.
The hash matters: a fast node takes a lock against queries only for a block that it does not believe to be under way.

**Test.** `TestAnUpgradeIsNotCalledForBeforeItsBlockIsDecided` failed before. It will fail again if a later SDK copies the request.

One of two fast validators was also killed the moment that it wrote the file. Without the fix the other lacked the block in 6 runs of 6. With it, the killed one had the block in all 6 runs that looked.
Its last precommit had not always left it, nor had a standard node's in the same runs. The other then wrote the file once the first was back with the next binary.

**Cost.** The plan is read for each proposal. At that one height the SDK may log that it has aborted an optimistic execution.
