# C84. Two couriers overwrote each other's spending file

Read as a lead by the internal test of connectors, January 2027, and reproduced on 9 January.

A second process with the same configuration started with no complaint. Each had the whole of every budget, and a restart counted only what the last writer had spent.

**Fix.** A courier locks a file beside it, and a second one does not start.

**Test.** `TestTwoCouriersCannotShareASpendingFile` failed before. Seven tests that fill a file through a courier that never runs now release its lock.

**Cost.** A deployment must stop the old courier before it starts the new one on the same folder.
