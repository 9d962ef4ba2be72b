# M28. A forger disarmed the report of its own fork

**Found by** the internal test of IBC, 9 January 2027 (ibc/1).

**How it showed.** A third of a followed hub forged a header, and proved an upgrade of the client against it, which cut the trusting period to 0.7 ms. An honest courier's report was refused, since every true header had expired. The forged set counted, with no alarm.

**Cause.** The module took an active client for one in which a forgery could have been refuted.

**Fix.** It stores the trusting period when a plan first names the client. With a shorter one the client is cut off: proofs are refused, those that wait are dropped, and the alarm is raised. The stored period is renewed only after the client was frozen or expired, since only governance revives that. A plan is refused unless the period is longer than its delay.

**Tests.** `TestAForgerWhoShortensTheTrustingPeriodSeatsNobody`, `TestAPlanIsRefusedIfItsClientForgetsHeadersWithinTheDelay`.

**Cost.** If a hub really shortens its unbonding period and the client is upgraded, a new plan must name another client.

A least period would not do: the newest true header may be hours old, and the forger chooses a period just below its age. Nor does passing the plan again renew the stored period, since a forger could strike just before the vote ends.
