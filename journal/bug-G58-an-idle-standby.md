# G58. An idle standby kept a stall going

Found by the internal test of signing, January 2027, as signing/1.

**How it showed.** A quarter of the power had moved to another disk, and the chain waited for it. It never signed while another validator's standby ran.

**Cause.** A standby says that it has lost its sign state, and peers keep one call for each key. About once a second the standby's was the latest, which made a third, and the mover began to listen anew.

**Fix.** A standby that hears the holder makes no call.

**Test.** `TestAStandbyThatHearsTheHolderDoesNotSpeakForTheKey` fails without it.

**Cost.** None was seen. A standby with a remote signer is still counted once it has spoken at that height, since a word under a warrant is never taken back.
