# F29. Fast nodes kept for good a transaction that no block could hold

Found by an internal tester of the mempools.

**How it showed.** Four fast validators had blocks of 80,000 bytes. A wallet sent a valid transaction of 68 KB. Every node kept it, and none saved or dropped it.
A smaller one in its place got `account sequence mismatch` everywhere, also after all had restarted. A standard node refuses the first at once.

**Cause.** The pool let in seven eighths of `block.max_bytes`. But CometBFT keeps about 3,360 bytes of a block for each validator's vote, and a proposer has only the rest.
That is less whenever a block has under about 27 KB for each validator.

**Fix.** The pool is told the size of the set at its start and after each block, and lets in no more than CometBFT leaves. The sweep goes by the same bound,
so what waits is dropped when governance lowers `max_bytes` or the set grows.

**Test.** `TestWhatTheVotesOfALargerSetLeaveNoRoomForIsDroppedAndRefused` failed before.

**Cost.** None.

**Limits.** The size is that of the last block's commit, so the bound follows a change of the set two blocks late. Room that an application takes in every block for its own data is not counted. The eighth went with [F31](bug-F31-a-yes-that-fast-validators-never-took.md).
