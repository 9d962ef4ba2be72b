# G2. A validator that had lost its lock stopped being counted after a restart

That a key had forgotten was only in memory. Once it had signed again its sign state was the newest, so a second wiped validator counted only itself, and half the power voted without locks.

The signature that it was shown now goes into `signing_lock.json` before it signs. The count has three holes fewer: it goes on after the key is cleared; a call that said `forgot` at this height counts, and is passed on,
after it has lapsed; and a key with no warrant, which cannot say `forgot`, is not cleared.

`TestAValidatorThatLostItsLockStillCountsAfterARestart`, `TestThatAKeyForgotOutlastsARestartAndASecondWipe` and two tests in `policy_test.go` show it. `TestAStrangerCannotDelayAVote` failed, since its recordings said that a third
had forgotten at that very height. That stays true however old the recording, so they now say it of the height before.

**Cost.** When a second validator brings those who forgot to a third, the first falls silent too. A remote signer that has lost its whole machine [waits, in a stall, for an override](bug-G18-no-warrant.md).

The count could still miss [a key that voted after it forgot, and then left](bug-G22-forgot-and-left.md).
