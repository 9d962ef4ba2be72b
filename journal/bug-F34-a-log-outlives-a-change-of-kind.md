# F34. A fast node's log outlived a spell as a standard node

Found by an internal tester of the core.

**How it showed.** A fast node kept two payments in a stall, was stopped, and started as a standard one. The first was saved and emptied the account, and this same node then gave the second code 5.
The account was topped up. Once the node was made fast again it offered the second, which was saved.

**Cause.** A standard node neither read nor removed `data/pending-txs`. That is the direction that [F30](bug-F30-carried-to-another-kind.md) left out.

**Fix.** A node removes the file as it opens the standard mempool, and so before it can refuse anything. To take it back instead would save no yes, since a fast node gives that only with the block.

**Test.** `TestAFastNodesLogDoesNotOutliveASpellAsAStandardOne` failed before.

**Cost.** What only that node held must be sent again, as its clients were told.

**Limits.** A stock binary knows nothing of the file. Delete it by hand before running one on a fast node's home.
