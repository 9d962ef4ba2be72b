# V24. On stock IAVL, a key was called absent at a height that the node lacked

**How it showed.** Found by an internal tester of the core. A node that had lost its disk and taken a snapshot answered `/store/bank/key` at an earlier height with code 0 and no value, for a funded account.

**Cause.** The SDK's IAVL store says that a version does not exist only in the answer's log, unless a proof is asked for.

**Fix.** The node makes that answer an error, as the chunked store does.

**Test.** `TestANodeOnStockIAVLDoesNotCallAKeyAbsentAtAHeightThatItLacks` failed before.

**Cost.** None.
