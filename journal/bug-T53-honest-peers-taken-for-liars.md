# T53. A node that rebuilt its archive took every honest peer for a liar

Found by an internal tester of operators' settings.

**How it showed.** A node with `discard_abci_responses` had a packet in its last block, and a damaged `archive.db`. It banned all its peers at once, and stayed in `filling_archive`.

**Cause.** An archive that begins anew counts the node's last block as executed, and takes its events from CometBFT's results, but not from the one copy that such a node keeps. So it asked its peers, and held any event of that block to be a lie, since none could be missing.

**Fix.** It reads that copy. And an event that is too new to prove is treated as one that is too old: it is no lie, and an acknowledgement is asked for again.

**Test.** `TestAPeerIsNoLiarForAPacketThatCannotBeProvenYet` and `TestANodeThatDiscardsResultsRecoversThePacketsOfItsLastBlock` failed before.

**Cost.** A peer that names a future height is no longer dropped. It gains nothing that it would not by leaving out the transaction.
