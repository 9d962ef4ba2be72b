# G59. Each restart of the holder doubled a standby's wait

Found by the internal test of signing, January 2027, as signing/7.

**How it showed.** After four restarts the holder died. The former holder, standing by, had not taken over 111 blocks later, and the validator was jailed.

**Cause.** A process that had ever claimed the lease counted a loss at every later change of it.

**Fix.** One claim is lost once.

**Test.** `TestTheHoldersRestartsDoNotLengthenAStandbysWait` fails without it. It costs nothing.
