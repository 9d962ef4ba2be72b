# B106. A clock that was fast for five seconds stalled the chain long afterwards

**Found by** an internal review of wrong clocks, on real nodes.

**How it showed.** One validator started with its clock two hours fast, or its clock jumped so and came back. In the next stall it heard nobody, nobody heard it, and it refused the override. Only its restart ended that, and nothing named it.

**Cause.** The guard kept two times from the wrong moment. It counts only what was signed after its start, which lay in the future. And it dated each call after its last, which peers drop once that is ten minutes ahead.

**Fix.** A start that lies ahead is taken to be now. A call is dated now if the last one is too far ahead for any peer to have taken.

To move the start back by the size of the step was weighed. A right clock that is wrongly set back would then let a node that has run for days take recorded calls for new ones. The present rule risks that only as far as a start with that clock does.

**Test.** `TestAValidatorSignsInAStallOnceItsClockHasBeenSetRight` failed before. In the review's script, with a restart two hours ahead, blocks now come 4 s after the quorum is back.

**Cost.** It let restored validators fork, until [B179](bug-B179-a-slow-clock-freed-restored-validators.md).
