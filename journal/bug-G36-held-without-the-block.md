# G36. An old set that lost its consensus logs while it held L stalled for good

Found by an internal tester of the fixes of G28 and G31. Four processes had signed L and held it. They were killed and their logs deleted, and with the whole of both sets back there was no block in 60 s.
The same came of `rollback --hard` on every node at L, where each new validator had a third, and so kept no copy.

Every node knew L's quorum, and every old validator had L in `config/prevoted`. But the guard gave that only to a consensus that was about to commit, which the hold prevents, and the hold took parts only from consensus, peers and `last_block.bin`.
So no new validator could get L, or give the receipt that ends the hold.

A hold that has a quorum and not the block now asks the guard for it, and passes it on as it would any other. No message is new.

`TestAHeldBlockThatOnlyAGuardHasReachesTheNextSet` failed before, and passes.

**Cost.** At most one read of a file in each hold.
