# G92. With a signer that refuses by hanging up, no standby took over

Found by the internal test of the fixes to signing, 9 January (signing5/2). [G88's fix](bug-G88-a-signer-that-restarts.md) made it, and no release has it.

**How it showed.** With tmkms, neither a standby nor a new machine signed after the holder's loss, and the validator left the set.

**Cause.** tmkms refuses by closing the connection. After the question whose signer it is, the node asked for the key on that dead connection, and took the signer to be away. That barred every claim and warrant, and each new try broke the connection again.

**Fix.** The key is asked for before the question. A signer that gives it and then hangs up has answered, and counts as separate, as in 0.2.0. Its absence at a repeat of the same question bars nothing. Only a refusal in words is evidence of a shared signer, as before.

**Cost.** A signer that dies between the two requests counts as separate, so its standby needs the override in a stall. To wait for the signer with retries was weighed, and would hold up the guard.

**Test.** `TestASignerThatRefusesByHangingUpIsStillAskedForAWarrant` failed before. G88's test is unchanged.
On real processes with tmkms 0.15, a running standby signed after 7 s, and a new machine after 10 s, once each.
