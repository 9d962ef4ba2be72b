# G69. A standby on the holder's signer forgets that at a restart

Found by the internal test of the fixes to signing, 9 January (signing2/5).

**How it shows.** Restarted during a stall, it says `no_lease`, and needs the override. The fix of G49 made this.

**Cause.** That the signer is shared is kept only in memory, and the standby's own warrant has replaced the holder's vote there.

**Fix.** The evidence is kept in the tenure, with the lease and the height of the holder's vote, and is on disk before the standby signs anything. It lapses as before.
A node can be given another signer between two starts, so each start checks that the signer has the node's own last signature. For a warrant or a claim, it asks for the same proposal at another time, and must get the first signature back. For a vote, it must get `step regression`.

**What failed.** A first attempt asked the signer for a height below the node's last, and took `height regression` for the answer. Its test failed, and the idea was unsound too: any signer that has given a warrant refuses in those words.

**Test.** `TestAStandbyThatRestartsInAStallSignsOnlyIfItStillHasTheHoldersSigner` fails without the record, and also without the check. It takes the place of the marked test, whose warrant did not pass through the node. [The model](signing-model.md) now restarts its standbys, some on another signer.

**Cost.** One request to the signer at such a start. A *second* standby, started after the first one's warrant has replaced the holder's vote, has no evidence, and needs the override as a standby with its own signer does.
