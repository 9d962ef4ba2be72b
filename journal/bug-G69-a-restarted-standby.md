# G69. A standby on the holder's signer forgets that at a restart

Found by the internal test of the fixes to signing, 9 January (signing2/5).

**How it shows.** Restarted during a stall, it says `no_lease`, and needs the override. The fix of G49 made this.

**Cause.** That the signer is shared is kept only in memory, and the standby's own warrant has replaced the holder's vote there.

**Open.** No fix has been tried yet. `TestAStandbyStillSharesTheHoldersSignerAfterARestart` is marked. One to try is to keep it in the tenure, with its height.
