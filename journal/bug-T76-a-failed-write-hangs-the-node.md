# T76. One failed write leaves a validator hung

Found by the internal test of the operator's tools, January 2027 (operator/2).

**How it shows.** After one failed sync of the chunked store, or write of the consensus log, the node stays up and never votes.

**Cause.** CometBFT recovers the panic and stops consensus. The node acts on that only if the disk is still full.

**Open.** No fix has been tried yet. `TestConsensusThatAFailedWriteHasStoppedCallsForARestart` is marked.
