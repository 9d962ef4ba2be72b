# T33. A full disk and a clean stop made sound data count as damaged

**How it showed.** Found by an internal tester of the storage fixes. A linked database filled its disk, and the operator stopped the node, made room and started it. It found its journal damaged, and gave up all of its data. A lone node never came back. After a kill it went on.

**Cause.** The note of how much of a journal is synced ([T3](bug-T3-torn-writes.md)) counted the bytes of a write that had failed half way, and closing a journal syncs it.

**Fix.** The note stays where it is once a write has failed, so the torn record is cut off at the next start. That the node did not end by itself is T30.

**Test.** `TestHalfAWriteToAFullDiskIsNotDamageAfterACleanStop` failed before.

**Cost.** None.
