# V211 and V212. A stop that gave up too soon, and one that was lost

**Found by** a search for why a node's clean stop once exited with 1 on starved cores, in `TestAStandardNodeListsAnAccountsPaymentsInOrder`. Its log was not kept, and **that failure was not reproduced.** Both bugs were found by reading, and 0.3.0 has the first too.

**The search.** Over a hundred stops of such a node, on four crowded cores, took at most 0.7 s. A step may take 10 s. So slowness alone does not explain the failure: the process or its disk stood still, or a step hung.

## V211. A pause used up a stop's time

Each step was timed by the clock. A node that was paused for 10 s while it stopped gave up as soon as it woke, and exited with 1, though nothing was stuck.

**Fix.** The time is counted in ticks of 100 ms, as the signing guard counts its own. A node that does give up now prints its goroutines, and the tests print the end of its log, so that a hang can be traced from one failure.

**Also weighed.** A longer limit would bear a stalled disk too. But several tests rest on the 10 s to show that no client holds up a stop, and it would ease them all.

**Test.** `TestAPauseDuringAStopDoesNotMakeItUnclean` failed before, with that exit.

## V212. A node that was restarting itself could miss SIGTERM

It looked for the signal, saved its mempool for up to 2 s, and then replaced its program. A signal in between was caught and forgotten, so the node ran on until its supervisor killed it.

**Fix.** It now saves first, stops catching signals, and only then looks. A later signal ends the process, which is no more of a crash than the restart would have been. **No test shows this,** since none can hold a node between those lines.
