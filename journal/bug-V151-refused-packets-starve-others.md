# V151. Many refused packets starved later ones

**Found by** the internal test of connectors, January 2027, by reading.

**How it showed.** Behind 100 packets that the destination refused, a good one had not been sent after 200 refusals.

**Cause.** A batch gets past 20 refusals. Those that had failed came back from their pause to the head of the channel's line.

**Fix.** On an unordered channel, messages that have failed go behind the others, longest due first.

**Test.** `TestManyRefusedPacketsDoNotStarveALaterOne` failed before the fix.

**Cost.** A packet that has failed once waits behind its channel's backlog, however near its deadline.
