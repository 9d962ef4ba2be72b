# F10. `Ordinary` passed over an application's own rules

**How it showed.** With one more decorator, or a send restriction, it executed a payment that a stock node refused, and the app hashes differed.

**Cause.** Its conditions were only written down.

**Fix.** `fastexec.Ante` builds the SDK's handler, and runs further decorators only outside blocks. Before each block, `Ordinary` looks that this is the handler that it was installed on, that the bank has no send restriction, and that
the ante handler, pre-blocker and decoder are still the functions that it installed. If not, it leaves the block to BaseApp, and logs that once. The bank's shortcut looks for a restriction at each call.

**Tests.** `TestOrdinaryDoesNotPassOverAnApplicationsOwnRules`, `TestWhatIsWrappedAfterOrdinaryIsNotPassedOver`, `TestTheBanksShortcutHeedsARestrictionThatIsAddedLater`.

**Cost.** Two private fields are read. A chain that builds its own handler loses the shortcut, even if that handler is the SDK's.
