# G84. A holder vouches for an old height after its standby was overridden

Found by the internal test of the record, January 2027 (record3/6, with `override`). It is open.

**How it shows.** A site with half of the power was cut off. A standby elsewhere had a copy of one of its keys, and was overridden, though the manual has the holder stopped first. The chain went on, and the site's nodes gave an old balance as the latest.
By reading, the holder also counts as having stayed, so restored validators that meet only that site can fork the chain, as in [G82](bug-G82-a-replaced-holder-stayed.md).

**Cause.** The holder says that its key has helped to decide no block, and no block that moves its lease can reach it.

**What was tried.** [G74](bug-G74-a-replaced-holders-pulses.md)'s fix asks the signer, and these two nodes share none. The site hears the same whether or not the standby was overridden.
So it could refuse only by refusing in every stall in which it hears two-thirds or less. That has not been built.

**Test.** `TestNoThirdVouchesForAHeightThatAnOverriddenStandbyHasPassed` is marked.
