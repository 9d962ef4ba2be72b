# F26. A block of payments with two signers made a fast node drop valid ones

**How it showed.** Found by an internal tester of the core, with no fault. One sponsor paid the fees of a few users in turn. Fast nodes saved 11 to 28 of 200 payments, and standard nodes all.
The client was told that a block had made its payment invalid, which was false.

**Cause.** The pool has a lane for each account, and moves it on when it has a reason to look at that account. Moving the sponsor's lane spent an entry that still stood in a user's lane, which had not been moved yet.
That was taken for a gap, and all that the user had signed later was dropped, and with it all that the sponsor had.

**Fix.** A lane is moved on to the state's sequence before it is cut, whatever the reason for the cut. Only a sequence that is then still unused is a gap.

**Test.** `TestWhatFollowsATransactionThatRanStaysForEverySigner` failed before. On three real nodes the tester's runs now save 200 of 200.

**Cost.** One more read of an account for each lane that is cut.
