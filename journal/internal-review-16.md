# The sixteenth internal review: breaking the later fixes

## Couriers (C22 to C28, K1)

**Broke.** The reserve let [a liar on each chain hide any account's funds](bug-C28-a-liar-on-each-chain.md), which is new, and mended only in part. [Four more holes in it](bug-C22-a-modest-account.md) were mended. One of them stopped an honest courier with forty links and named clients from rescuing.
A rule that ignored a balance which had not moved was removed: offers count by sequence, so nothing needed it.

**Held, by reading.** One pair's draws make no other's part smaller. Offers and draws are on disk before a signature, and an older spending file is read as it was. The provider's messages reach the last resort when the reserve stops their common budget.
No endpoint alone can hide evidence, have a charge dropped or have a sender shunned for long (C24, C25), and every endpoint has its turn (C26).

**The arguments** that no bounded budget serves every sender or every client hold, given the promise to spend no more than a budget. [K1's](bug-K1-many-accounts.md) claimed too much: its test can be passed. An attempt did so, left the bug, and was not kept.

**Changed tests.** All are as strict as before. C22's looks once, at a sum that never falls. Its liar asks for more than any part, so it is `TestTheNextHandoffIsPaidForThoughALiarHasTakenAllThatItCan` that shows the division.
C24's asserts the same of new fields, and one case more. The test of a liar who has spent all that it can now spends the liar's new budget too, which is what its name says.

## The signing guard (G17, G18, G22 to G24, K7, K9)

**Broke.** The review made no key sign twice or lose a lock, and missed [a way that an internal tester then found](bug-G26-config-older-than-data.md). Each of these cost availability, and each now has a test that fails without its mend.

- [A `chown` of the sign state backup counted as a restore](bug-G25-touched-is-not-restored.md), which was new, and could stall a set that had only restarted.
- [A node of 0.1.0 took a call with a digest for a forgery](bug-G22-forgot-and-left.md), so one validator could part the upgraded nodes from the rest.
- [A block that was decided, and in no log](bug-G17-stranded-lock.md), was never proposed again. And the kept blocks could fill the disk that the lock needs.
- [A next validator that voted ahead kept no commit](bug-K9-last-commit.md).
- [A signer that was away once was not asked again for a warrant](bug-G18-no-warrant.md) while the stall lasted. The same entry has a further part of G18 that is now fixed.
- [G23's stall could take 40 s to end](bug-G23-two-locks.md), of the 60 s that are promised. It now takes 19 s, and the test's limit and timers are as they were.
- Apart from the guard, [a node could panic as it stopped](bug-T28-stopped-during-a-snapshot.md). That was our shutdown, and not stock CometBFT's.

A second reading of those mends found two that gave up safety, before they were kept. One noticed no restore on a file system without times of birth.
The other let a wiped key propose on the word of a backup that may have missed a proposal.

**Held, by reading.** A validator's set of words only grows at a height, so two keys cannot each have a quorum's digest that lacks the other, however old a digest is.
Blocks, prevotes and commits that are read from `config` are verified before they count, and release a lock only as a quorum.
A new warrant is for a decided height, above all that the key was shown, and the key first saves that it forgot. An override lets a key propose only above the position that it names.

**Changed tests.** All are as strict as before.

- G22's open test restarted a hearer with no disk, which no cure could pass. It now restarts one from its files, with its data and without, and asserts the same. A hearer that has lost both is counted itself.
- In the policy's tests the other validators now note what the key has heard. Another test shows that it waits if they do not.
- K9's deleted a file that is gone. It now deletes all of `config` but the key and the backup.
- K7's body passes under a new name, and the open test has a true snapshot.
- G17's tests of the consensus log delete `config/prevoted`, so that they still test the log.
- The test of synced names now looks for the backup's name when a vote is logged, since the file is renamed into place.
## The last block and the clocks (K6, K14, V10 to V12)

**Broke.** Nodes that name only each other as servers [refused for good once their clocks were set](bug-V15-each-others-time.md). Its mend let a stranger bring about a stale answer, and was taken out. Two nodes behind one slow link vouched for each other, which was [V11](bug-V11-slow-clock-and-delay.md), and is mended among our own.

**Held, by reading.** A next validator's receipt follows the synced copy, and the copy is removed only once the block store has the block. What is read back from it is verified like a peer's word.
The prevote for nothing passes the guard's usual permit, and no warrant is signed at or below anything that the key is known to have signed. K14's argument holds: until the old set goes, the two runs are the same to every node.

**K6's exception was not closed,** and is back among the known issues, with a test. A validator that has just started can be heard across a stock node only by a vote. If it holds and is silent, a new set that starts at L stalls for good.
To vote it needs to know that no earlier life prevoted at L+1, and neither its consensus nor its held sentry's is there to be shown that. The votes that a holder asks for might serve, but nothing tells the validator that its sentry has asked, or has had them all.
That would be a new way to sign in doubt, and the stock node's clients would have been told of L all the same. It was not built.

**Changed tests.** All are as strict as before. `TestNoOldNodeCommitsTheLastBlockBeforeAThirdOfTheNextSetHasIt` waits for a receipt where it waited for a commit, and holds one node more to both checks.
`TestNextValidatorsBehindTheirSentriesGetPastTheLastBlockAcrossAStockNode` asserts the same, but now gets there by the exception; the usual way is in `TestNextValidatorsWaitForEachOtherAcrossAStockNode`.
`TestASteadyDelayIsSeenThroughASlowClock` lost its mark and nothing else. The clock's tests now give their node a prompt peer unless they say otherwise, which can only make it readier to answer.

**A test that failed now and then.** `TestClaimsOfHeightMoveNothing` killed two of four validators at any moment, and needed the rest to stay ready. In 5 of 16 trials those were locked on a block, and so [rightly refused](bug-V3-cut-off-together.md).
The second now stops before a height's first vote. The test asserts the same, for as long.

**Two tests of stalls failed once in CI,** with the wiped node at block 0. A CometBFT switch that has stopped still accepts peers, and never hangs up. Where nodes share a process, that connection outlives the node,
and its peers refuse the next life as a duplicate. A real node's exit closes it, but [the end of a join did not](bug-J31-a-handshake-after-the-join.md). The tests' nodes now refuse peers once they are stopped (`TestAStoppedNodeLeavesItsPeersNoConnection`).
With the garbage collector off, a restarted node had no block for 8 s before, until a collection was forced, and has them all after 2 s now. The full 60 s were not reproduced.
