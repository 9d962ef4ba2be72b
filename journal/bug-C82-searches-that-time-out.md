# C82. Packets were stranded if every search timed out

Read as a lead by the internal test of connectors, January 2027, and reproduced on 9 January.

**Cause.** A courier falls back on the state and `block_results` when a search fails, but did not when it timed out, as searches of a large index do.

**Fix.** It falls back then too, and at once.

**Test.** `TestAPacketIsCarriedThoughEverySearchTimesOut` carried nothing in two minutes before.

**Cost.** Each pass still waits 10 s for its search, and then reads one block's packets.
