# G22. A key that forgot, voted and left could be missed in the count of a third

[G2](bug-G2-forgetting-forgotten.md)'s count went by each validator's latest call. A validator that was wiped later missed the first in three cases: the first had called again while it synced, its call was over ten minutes old,
or the second did not yet know it as a validator when it met its peers. It then signed, though a third had forgotten, and the first one's votes remained. That could fork a chain. It was shown on the guard's policy, and no fork was run.

Each node now keeps the word `forgot` apart for as long as the height is undecided, takes it at any age, and gives it to every peer that asks at that height. It is void once its validator is back there and no longer says it.
`TestAValidatorThatForgotAndLeftIsStillCounted` failed in all three cases before, and passes. The messages are the same.

**Cost.** None but the stalls that G2 meant to cause.

**Still open.** That word is only in memory, so it is lost if its validator is away and every node that heard it restarts (`TestAValidatorThatForgotAndLeftIsCountedThoughAllWhoHeardItRestart`, marked as expected to fail).
A fork still takes a third of the power that has lost its locks, in `config` too, at one height. Hearers could keep the word on disk, and a key could wait for them to do so before it votes. That was not built.
