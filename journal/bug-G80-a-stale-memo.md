# G80. A stale file in the machine's memory vouched for an old snapshot

Found by the second internal test of the fixes to signing, 9 January (signing3/1).

**How it showed.** A validator with 40% was snapshotted, resynced with its sign state kept, and helped to commit a payment. After 305 s its disk was rolled back, with no reboot. With a validator that had stopped at the snapshot's height it committed second blocks 12 to 15, and the payment was gone.

**Cause.** The fix to [G67](bug-G67-a-long-outage-needs-the-override.md) made it. A home whose last signature was its memo's was excused from the five-minute rule. The memo's name is in `data`, so the reset home took a new one, and the old memo stayed at the snapshot's signature.
At the root, silence was taken for evidence. A memo is just as silent if the key goes on under an unmodified node, or on another machine. The same script, with an unmodified node in place of the resync, forked the chain too.

**Fix.** A memo is only a reason not to sign. The exception is a node's own `halt-height` or `halt-time`, which excused any absence before there were memos. It does so now if the memo has that halt, and no later signature.

**Not done.** Letting any later memo of the key object would have stopped this script, and neither of the other two ways.

**Tests.** `TestAMachinesMemoryShowsARestoreAndExcusesOnlyAHalt`, and the kind `memos` of [the model](signing-model.md).

**Cost.** G67 is open again on machines that kept running. A snapshot of a node's own halt still passes if the memo misses the life after it, which is in [K7](bug-K7-restored-whole.md)'s row.
