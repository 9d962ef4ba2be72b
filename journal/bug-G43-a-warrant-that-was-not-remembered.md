# G43. A stranger could have a key forget the warrant that it had just given

**How it showed.** Suspected by an internal review. A new validator with a remote signer and no warrant gives one for its receipt of the old set's last block. Anyone could show it that warrant as a signature of its key. It then counted as having forgotten, and with a third of the new set so, the first block needed an override.

**Cause.** That one way of signing did not note its position as remembered.

**Fix.** It does.

**Test.** `TestAKeyRemembersTheWarrantThatItGaveForAReceipt` failed before.

**Cost.** None.
