# The sixteenth internal review: breaking the later fixes

## Couriers (C22 to C28, K1)

**Broke.** The reserve let [a liar on each chain hide any account's funds](bug-C28-a-liar-on-each-chain.md), which is new, and mended only in part. [Four more holes in it](bug-C22-a-modest-account.md) were mended. One of them stopped an honest courier with forty links and named clients from rescuing.
A rule that ignored a balance which had not moved was removed: offers count by sequence, so nothing needed it.

**Held, by reading.** One pair's draws make no other's part smaller. Offers and draws are on disk before a signature, and an older spending file is read as it was. The provider's messages reach the last resort when the reserve stops their common budget.
No endpoint alone can hide evidence, have a charge dropped or have a sender shunned for long (C24, C25), and every endpoint has its turn (C26).

**The arguments** that no bounded budget serves every sender or every client hold, given the promise to spend no more than a budget. [K1's](bug-K1-many-accounts.md) claimed too much: its test can be passed. An attempt did so, left the bug, and was not kept.

**Changed tests.** All are as strict as before. C22's looks once, at a sum that never falls. Its liar asks for more than any part, so it is `TestTheNextHandoffIsPaidForThoughALiarHasTakenAllThatItCan` that shows the division.
C24's asserts the same of new fields, and one case more. The test of a liar who has spent all that it can now spends the liar's new budget too, which is what its name says.
