# M7. An unusable set froze the validators with no alarm

**How it showed.** Validators that had left the provider two unbonding periods before still signed, and the doctor gave its ticks.

**Cause.** Only a source's own silence raised the alarm.

**Fix.** So does any set that cannot be used, and the doctor then reports it, and no longer says that nothing is held.

**Tests.** `TestAChainThatCannotFollowItsProviderRaisesTheAlarm`.

**Cost.** None.

The chain still keeps its last set until governance acts. For an empty set there is no other. Leaving out a member with a foreign key would seat a set that the provider never committed, against promise 5.2.
