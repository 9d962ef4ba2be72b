# M59. One validator's withdrawal voided another's notice

**Found by** the internal test of the module's fixes, 9 January (chain3/5).

**How it showed.** A validator of 30% stopped. One of 20% withdrew its stake and stopped, and the chain stalled. A regression of the fix for [N5](bug-N5-a-restart-costs-a-seat.md), never released.

**Cause.** The cap had shrunk with the offer, so that the first no longer fitted. The withdrawal was therefore held, and a hold shed nobody.

**Fix.** The rule of [M55](bug-M55-the-wrong-leaver-is-shed.md) sheds as much of a seat as fits. It also applies to the outdated set while an update is held. The update stays held, and its source is not told of a new set.

**Tests.** `TestAWithdrawalVoidsNoNotice` and `TestLeaversAreShedWhileAnUpdateStaysHeld`.
