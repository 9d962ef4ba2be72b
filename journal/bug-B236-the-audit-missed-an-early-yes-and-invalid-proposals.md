# B236. The audit passed an early code 0, and honest proposals that were invalid

Found by an internal review.

**How it showed.** Check 6.6 asked only that a transaction with code 0 was committed in the end, though the promise is that it already is. And a proposal that nodes refuse costs a round and leaves nothing in any block, so no check could see it.

**Code 0.** 6.6 now fails if it came before the block can have been committed. The bound is the next block's time, which is the median of this one's precommits, if those are of round 0, and otherwise the block's own time.
The time at which the observer saw the block was weighed, and would fail honest nodes on any starved machine. So an answer that comes between the median precommit and the commit is missed.
It is not checked with a `skew` fault, on a team's daemon, which may set `broadcast-waits-for`, or in older records.

**Proposals.** Each host records the first lines in which its nodes' CometBFT calls a proposal invalid. 6.1 fails if a node of ours has two, and one is listed as a caveat. The line does not name the proposer, so runs in which a node lies, equivocates, has a skewed clock or a corrupt disk are left out.
A refusal by the application does not count, since our nodes abstain that way from some evidence.

**Tests.** `TestCodeZeroMustNotComeBeforeTheCommit`, `TestHonestProposalsMustNotBeRefusedAsInvalid` and `TestOnlyAnInvalidProposalCountsAsRefused`.
A real run with `broadcast-waits-for = "check"` failed 6.6 for 3,000 transactions, and nothing else. One with every kind of node and the default, on starved cores, passed 6.1 and 6.6, and failed 4.1 for its waits.
**No real run has had an invalid proposal planted in it,** so that half rests on a falsified record and on the words in CometBFT's source.
