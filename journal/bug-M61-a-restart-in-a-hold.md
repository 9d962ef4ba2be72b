# M61. While an update was held, a restart cost validators their seats

**Found by** the second internal test of the module's fixes, 9 January (notices4/2).

**How it showed.** During a hold, two validators of 20% restarted together. They stayed shed, and the next clean stop stalled the chain with 71% running. Never released.

**Cause.** The fix for M55 let a held set shed. Heartbeats were heeded only in the update, which a hold drops.

**Fix.** `Shedding.Held` first seats those of the shed who have a heartbeat. Their offer may be part of what is held, so they regain no more than the allowance, less what the others of the shed lack.

**Cost.** The former seat is not stored, so within that bound one who returns gets stake that was delegated during the hold. If those who are still away lack the whole allowance, it waits for them or for the hold's end.

**Not changed.** The test also saw a node stay its whole 40 s for a rescue that did not come. That costs only time.

**Test.** `TestAHeartbeatGivesASeatBackWhileAnUpdateIsHeld`.
