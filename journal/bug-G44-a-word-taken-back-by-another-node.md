# G44. A standby could take back another node's word that it had forgotten

**How it showed.** Found by reading, in the work on [G42](bug-G42-a-failback-in-a-stall.md). Two nodes share a remote signer. One may have lost a lock, says so, and is cleared. The other has the later warrant, has not seen the first one's votes, and says that it is present.
A second validator that had forgotten then did not count the first, and was cleared though the two made a third. Both could vote against a lock, which can fork the chain.

**Cause.** A validator that is back, and no longer says that it forgot, was taken to have [found its disk](bug-G22-forgot-and-left.md). Under a warrant, the one that is back may be another node.

**Fix.** A word that was given under a warrant stands until its height is decided.

**Test.** `TestAStandbyCannotTakeBackTheWordOfAnotherNode` failed before.

**Cost.** More stalls need an override, if a second validator has forgotten in the same stall and the two make a third. For the first now counts though it has found its disk, or the word came from a standby that runs beside it, or from whoever has a p2p key that it once warranted.
No node can tell the last from a node that has taken over, and to stall is the lesser harm. That word already counted while the validator was away.
An internal tester showed the cost with a standby that ran for 8 s in a stall and signed nothing: a validator of 25% that had lost its machine then needed the override, which ended the stall in a second.

**Not a bug.** A review asked whether a standby says `forgot` when it has not. It says so when it is shown a recent signature that the other node asked for. It does not know what else that node has signed, nor its lock, so the word is true of it.
