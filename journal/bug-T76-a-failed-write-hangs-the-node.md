# T76. One failed write leaves a validator hung

Found by the internal test of the operator's tools, January 2027 (operator/2).

**How it shows.** After one failed sync of the chunked store, or write of the consensus log, the node stays up and never votes.

**Cause.** CometBFT recovers the panic and stops consensus. The node acts on that only if the disk is still full.

**Fix.** Whatever has stopped consensus, the node restarts a second later. At the fourth stop at one height it exits, and it does so sooner if the start itself fails at that block. No error is sorted by its kind, so this also covers an application's own databases and files.
The one exception is a planned halt: the application has refused the block at which the state's upgrade plan, `halt-height` or `halt-time` is due. The node then stays up, as a stock one does, since peers may need that block and Hermes its header. A wrong app hash is noted before the restart.

**Not taken.** A callback from the chunked store would have covered that store alone.

**Tests.** `TestConsensusThatAFailedWriteHasStoppedCallsForARestart` failed before. On real processes there are `TestANodeWhoseConsensusStopsRestartsAndExitsIfThatDoesNotHelp` and `TestANodeThatHaltsAsPlannedStaysUp`.

**Cost.** If a bug in the application fails a block on every node, they all exit, where stock nodes go on serving old heights.
