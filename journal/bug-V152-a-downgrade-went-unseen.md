# V152. A lost round let an old binary run on an upgraded state

**Found by** the review of dependencies, January 2027, by reading.

**How it showed.** An application that lacked the last upgrade's handler was shown two proposals, and then executed the decided block with no error.

**Cause.** x/upgrade checks once in a process. Its refusal was thrown away with the optimistic execution of the first proposal.

**Fix.** The wiring remembers that refusal, and gives it for every later block.

**Test.** `TestAnExecutionThatIsThrownAwayDoesNotUseUpTheCheckForADowngrade` failed before the fix.
