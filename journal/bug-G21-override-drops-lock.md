# G21. Every override gave up the key's lock

That included one for `no_quorum`, which is the usual step for a wiped validator behind stock sentries, and whose warning is of signing twice alone. Two such validators would have dropped locks that they still knew.

The lock is now given up only if the cause is `a_third_forgot`. `TestAnOverrideGivesUpALockOnlyWhereAThirdHasForgotten` shows it. It was found by reading, and no fork was run.
