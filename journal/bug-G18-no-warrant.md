# G18. A remote signer that lost its whole machine cannot help to end a stall

Not fixed. Its warrant was in `config`, and a signer that has voted at the undecided height can give no other. So it cannot say that it has forgotten, and since [G2](bug-G2-forgetting-forgotten.md) it does not sign uncounted.
It waits for a block or an override, though it may be far less than a third (`TestARemoteSignerThatLostItsWarrantTooHelpsToEndAStall`, marked as expected to fail). Restoring `config/roll_call_warrant.json` with `node_key.json` avoids it.

The others could count every validator that votes without a call as having forgotten. But so does every stock validator, so a wiped validator beside those would stall instead. That was not built.
