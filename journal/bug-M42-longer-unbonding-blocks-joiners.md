# M42. After the unbonding period is lengthened on a chain that prunes, no new validator becomes ready

**Found by** the internal test of connectors, January 2027 (connectors/1).

**How it showed.** A joiner stayed in `filling_archive`, and no handoff came.

**Cause.** The archive's window goes by today's parameters, and it asks for ever for headers that every node has dropped.

**Open:** not yet tried.

**The marked test** is `TestAJoinersArchiveIsCompletedAfterTheUnbondingPeriodIsLengthened`.
