# M65. During a hold the cap filled up again, until a few signed alone

**Found by** reading, and then by the internal test of holds and notices, 9 January (record5/1).

**How it showed.** Validators moved their stake to an absent newcomer, and stopped one by one. In the module's test the held set fell from 1,000 to 480 after two of them.

**Cause.** The cap was a share of the held seats and of what the *present* offer gave the shed. Stake that had moved away no longer counted as shed.

**Fix.** The active set stores what shedding took from each validator (`unseated`). With the seats, that is the last offer which was applied. A hold runs the ordinary rule on that offer, so its own rule for returns is gone.

**Test.** `TestAHeldSetLosesNoMoreThanTheCapThoughTheShedWithdraw`.

**Cost.** One more field. A hold that began under 0.2.0 has no such record: see [M88](bug-M88-an-upgrade-in-a-hold.md).

A first fix kept only the sum. It passed this test, and left [M66](bug-M66-a-restart-in-a-hold-again.md).
