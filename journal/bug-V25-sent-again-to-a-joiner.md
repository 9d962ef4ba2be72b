# V25. A node without the block in its index gives code 32 to bytes that were saved (open)

Found by the author of V17's fix.

**How it shows.** It is what [V17's fix](bug-V17-sent-again.md) leaves. A node that joined after a payment's block, or that keeps no index and has been restarted, answers the same bytes with code 32, which a wallet may take for final.

**Cause.** The state shows that a sequence is used, and not by which transaction.

**What could be done.** Such a node could give an error in place of every code 32 for a sequence that is too low. That has not been tried. Nearly every new validator has joined, and clients go by that code to read their sequence afresh.

**Test.** `TestANodeWithNoIndexGivesNoCodeToBytesThatWereSaved`, in `node`, is expected to fail.
