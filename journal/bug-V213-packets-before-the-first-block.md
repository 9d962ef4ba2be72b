# V213. A joiner could show in placeholders the packets that it could have placed

**Found by** [a sweep of the tests with random pauses](bug-H9-tests-on-a-noisy-host.md), 10 January. `TestAnArchiveIsFilledFromTheRPCOfANodeThatHasJoined` failed once, and then passed 288 runs.

**How it showed.** Two sends, of different blocks within the window, were both shown in placeholders at one height. That answer is true, and relayers can use it, but it names no transaction.

**Cause.** The archive fetched packets once the block after the snapshot was *stored*. When that block is executed, the run of light blocks begins anew. A pass that was under way then lacked the headers that prove transactions, so it filed each packet as unplaced, and never asked again.

**Fix.** Packets wait until a block has been executed after the snapshot.

**Test.** `TestAJoinerWhoseFirstBlockIsSlowStillPlacesItsPackets` failed three runs of three before, and passed 13 of 13 after.
