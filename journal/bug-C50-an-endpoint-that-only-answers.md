# C50. An endpoint that answered was taken for a healthy one

Found by the internal test of connectors, January 2027 (connectors/2, 3 and 4), and that of hubs (hubs/4).

A node that has lost its peers goes on answering. As the only endpoint, it let a client expire with no risk shown. As a spare, it had a live client reported as `expired`. With one on each chain, nothing was rescued. A halted hub showed no risk either.

**Cause.** Nothing asked whether an endpoint's blocks advance. The host's clock came from the last survey, so it stood still, or was held against another endpoint's client. Both chains changed endpoints together, so the two good ones never met.

**Fix.**

- Each endpoint is asked for its newest header every 5 s (`progress.go`). If none has advanced for 45 s, or all are 90 s behind, the chain's `blocks` line shows `halted`.
- One that has stood still for 30 s has its turn cut short, if another advances.
- A client is read together with its endpoint's time (`clientreading.go`), and only that pair can say `expired`. `expiring` also goes by the courier's clock. An old reading does not replace a later one in reports.

Leaving out any endpoint that is below another was rejected, since a liar could then shut out the honest one by claiming a height. So was denying a stuck one its turn: in a true stall only a liar advances.

**Tests.** `TestAStuckEndpointDoesNotHideThatAClientIsExpiring`, `TestAStuckSpareRaisesNoAlarmForALiveClient` and `TestEndpointsAreJudgedByTheirProgress`.

**Cost.** A query of each endpoint every 5 s, and one more with each reading of a client. A chain whose blocks take over 45 s shows `halted` between them. The probe's headers are unsigned, so a liar can hide that risk. An endpoint that advances far behind the tip still had its whole turn, [which could stop rescue](bug-C65-lagging-spares.md).
