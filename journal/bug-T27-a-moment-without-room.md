# T27. A disk that is full for a moment left a validator mute

**How it showed.** An internal review found it at e95ec48, on a standard node. No data was lost, and no answer was wrong.

The disks of both validators of a chain were filled for under a second. One node ended with `the disk is full`, as it should, and was started again. The other stayed up and signed nothing, so the chain stalled until the check gave up, after 70 s.
It logged `Periodic WAL flush failed ... no space left on device` every 2 s, with room on its disk.

**Cause.** The node looks at its free space once a second, and otherwise learns of a full disk when consensus panics. But the first write to fail was the flush of the consensus log before a prevote, which CometBFT only logs.
The log's buffered writer keeps its first error, so every later flush, and so every vote, fails until the node is restarted.

**Fix.** The node restarts when CometBFT logs that its periodic flush has failed, which it does within 2 s. If the disk is still full, the start ends with that error.

**Test.** `TestAValidatorWhoseDiskWasFullForAMomentSignsAgainOrEnds` failed before. It also passes if another write fails first and ends the node,
so `TestAConsensusLogThatCannotBeWrittenCallsForARestart` has CometBFT's own log fail, and nothing else.

**Cost.** A restart. The fix goes by the text of CometBFT's message, which the second test holds.
