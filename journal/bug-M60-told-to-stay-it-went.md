# M60. A node that was told to stay for L went at once

**Found by** the second internal test of the module's fixes, 9 January (notices4/1).

**How it showed.** Beside a seated leaver, a validator was stopped just after H. It logged that it would stay, and exited in 0.1 s. L never came.

**Cause.** After H the chain takes no notice, and the node took "no notice to give" for leave to go. Only the query had a test.

**Fix.** The node waits while the chain says that it must, and one block more. The query needed no change for a leaver with part of a seat, since the swap empties the list of the shed.

**Cost.** Such a stop lasts until L+1, and 40 s at most.

**Tests.** `TestAStopWaitsForItsNoticeAndNoLonger`. `TestBesideALeaverWithPartOfASeatTheRestStayForL` passed before the fix too.
