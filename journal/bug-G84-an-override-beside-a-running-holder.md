# G84. A holder vouches for an old height after its standby was overridden

**Fixed** since 0.3.0. It needed no standby: one lying validator was enough. A state is now the latest in a stall [only on a quorum's word](a-quorum-for-the-latest.md). Its fork is [K7](bug-K7-restored-whole.md)'s, with one more faulty key. The rest of this entry is of 0.3.0.

Found by the internal test of the record, January 2027 (record3/6, with `override`). It is fixed as it was found, and open in part.

**How it shows.** A site with half of the power was cut off. A standby elsewhere had a copy of one of its keys, and was overridden, though the manual has the holder stopped first. The chain went on, and the site's nodes gave an old balance as the latest.
By reading, the holder also counts as having stayed, so restored validators that meet only that site can fork the chain, as in [G82](bug-G82-a-replaced-holder-stayed.md).

**Cause.** The holder says that its key has helped to decide no block, and no block that moves its lease can reach it.

**What was tried.** [G74](bug-G74-a-replaced-holders-pulses.md)'s fix asks the signer, and these two nodes share none. The site hears the same whether or not the standby was overridden.
So it could refuse only by refusing in every stall in which it hears two-thirds or less. Every stall is such a one, so no node would answer in any. To leave out the largest voucher does the same to a set of four.

**Fix.** The site need not hear the same. A standby with a local key signs a report each second of how far it has voted, which all guards relay. A holder that has heard one notes that on disk.
From then on it pulses `undecided`, and counts as having stayed, only while every such standby's report is under 3 s old and below its height. Silence takes the word away. A standby is forgotten only after five minutes of timely blocks, and never in a stall.

**Tests.** `TestNoThirdVouchesForAHeightThatAnOverriddenStandbyHasPassed` was marked. The kind `overridden` of [the model](signing-model.md) forks without the fix. `TestAHolderVouchesInAStallOnlyWhileItHearsItsStandby` is of what must still work.
On real processes, a cut-off node gave the state of block 15 as the latest while the chain had 19. It now refuses.

**Cost.** A small message a second on each link, for each such standby. In a stall, a holder whose standby is down, was long away or has a clock 2 s behind no longer counts towards the third that answers queries or frees returning validators.

**What failed.** At first the holder's own override did not outweigh a standby that had been long away: see [G89](bug-G89-a-standby-keeps-a-stall.md).

**Open.** Take two runs with the same cut. In one the other side stalls. In the other, a node is started there with a copy of the key, and overridden. The site has heard the same in both, and must answer in the first.
A standby on a remote signer of its own makes no reports either. It would need a warrant, and cannot tell while blocks come that one would not [silence the holder](bug-G60-warrants-by-turns.md).
`TestNoThirdVouchesThoughTheOverriddenStandbyWasStartedAfterTheCut` is marked.
