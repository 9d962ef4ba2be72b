# M85. A hold gave a tombstoned key its seat back

**Found by** the internal test of the module's latest fixes, 9 January (chain5/1). The fix for [M66](bug-M66-a-restart-in-a-hold-again.md) made it, and it was never released.

**How it showed.** A shed validator was convicted during a hold. Its node started, and it signed again with its power from before the slash.

**Cause.** A heartbeat reseated anyone who was shed from the held set, which learns of no conviction.

**Fix.** That part of M66's fix is undone: only a key that the source still offers comes back. The others go on counting against the cap.
A provider does not say why it drops a key, so the rule does not ask.

**Test.** `TestAHoldGivesNoSeatBackToAConvictedKey`. In M66's test, a validator now withdraws all but one unit of its stake, where it withdrew all.

**Cost.** A shed validator that has left its source's set for any other reason stays out too, as it would with no hold.
