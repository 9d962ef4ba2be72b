# G53. A standby with the default timers double-signed beside a healthy holder

Found by the internal test of signing, January 2027, as signing/10.

**How it showed.** The set used a `timeout_commit` of 5 s, and a standby kept the 920 ms of `init`. Within three blocks it signed with no lease, and in one run the key was tombstoned. There was no fault.

**Cause.** The lease was waived once a block was late and the holder had not spoken up. Each node judged lateness by its own timer, so the standby found every block late, and the holder none.

**Fix.** [The waiver is gone](bug-G49-a-twin-in-step.md#the-waivers-are-gone). Having the holder speak up sooner would have mended this case, and left silence as permission.

**Tests.** `TestNoWaitLetsAStandbySign`, and [the model](signing-model.md), whose standbys keep their own pace. Both fail without it. The cost is G49's.
