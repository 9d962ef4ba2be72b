# C23. A stranger's older clients can keep an unnamed one from the handoff header

**Open.** Unless `clients` are named, the 32 oldest live ones have a share each of every budget's second half, later ones have one between them, and those beyond the 256th are not kept.
A stranger with 32 live clients that are older than an honest one, and one more, can spend that share before the handoff. `TestAStrangersOlderClientsCannotSpendALaterOnesHandoffHeader` starts from budgets that are so spent, and is marked as expected to fail.
By reading, one of the 32 can lose its header too: a share belongs to a place, so it may have gone on that client's own refresh, or to an older client that has since died.

It is [K1](bug-K1-many-accounts.md) again. A stranger's client and an honest one look alike, so enough of them reach any bound. Shares by id were weighed, but a stranger has a new id whenever it likes, and would then use up the oldest clients' shares as well.
A named client is out of strangers' reach, and the doctor says which would not be kept.
