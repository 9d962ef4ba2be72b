# V63. An entry could be dropped as it became owed, or rest on a stranger

Found by [an internal review](internal-review-20-txpath.md), by reading (K4-6).

**How it showed.** Only in the model, where a stranger asks every node first and stays connected, and disks are then lost one by one.

**Cause.** Whether an entry was owed was read under one hold of the lock, and it was dropped under another. And the first peer to ask stayed its second holder, whoever asked later.

**Fix.** A refusal is one step of the state machine. A configured peer takes a stranger's place, and a second stranger makes the node seek a holder of its own.

**Test.** `TestAStrangerThatAskedFirstIsNobodysSecondHolder` and `TestNoCodeZeroIsLostInASeededModel` fail with the old rule for holders. `TestARefusalThatRacesWithAPeersRequestDropsNothing` fails if the drop does not look at the stage.

**Cost.** One more request when two strangers ask for the same bytes.
