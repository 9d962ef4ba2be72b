# C86. The doctor saw power to spare where one more loss would stall, and blamed a long hold on the source

Seen by the internal test of the module's fixes, 9 January 2027.

**Cause.** It warned only below a tenth of the power, so five equal signers of six were sound. And it gave the source's remedy for every alarm.

**Fix.** It also warns if someone is silent and the largest signer cannot be spared, and names that one. Its check no longer claims a margin for a set that is only small. The alarm of a hold has its own remedy.

**Tests.** A case of `TestEachRuleFindsItsOwnTroubleAndNoOther`, which had called five of six sound, and `TestALongHoldIsNotBlamedOnTheSource`. The alert still goes by the tenth, as its text says.
