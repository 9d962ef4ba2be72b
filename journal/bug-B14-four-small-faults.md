# B14. Four small faults of plans and pay

**Found by** an internal review.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A plan whose members had all resigned passed, could never arm, and blocked rotations. | Only the plan's own list was checked. | It is refused. | `TestAListOfOnlyResignedKeysIsRefused` |
| A whole plan's summary did not say that it ends a running overlap. | Only that of a change of members did. | It says so. | `TestASummarySaysThatAPlanEndsARunningOverlap` |
| What was owed went to the former payee, if the shares changed in the block after an edit. | The old roll was settled with its stored payees. | It is settled with the present ones. | `TestWhatIsOwedGoesToANewPayeeThoughTheSharesChangeAtOnce` |
| To take a key's misses over from x/slashing could cost a read for each place in the window. | x/slashing's iterator does not say which chunk it is in. | One read for each chunk finds that out. | `TestALongWindowsMissesAreTakenOverPageByPage` |

**Cost.** None. At a handoff, the last settlement still goes by the payees of the block before.
