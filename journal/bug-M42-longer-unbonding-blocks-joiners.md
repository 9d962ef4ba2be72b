# M42. After the unbonding period is lengthened on a chain that prunes, no new validator becomes ready

**Found by** the internal test of connectors, January 2027 (connectors/1).

**How it showed.** A joiner stayed in `filling_archive`, and no handoff came.

**Cause.** The archive's window goes by today's parameters, and it asks for ever for headers that every node has dropped.

**Fix.** A node whose archive is complete now answers a request for older blocks with the word that they have left its window. It does not if `archive-since` is why it lacks them, or while it is filling in itself. So from an honest peer that is a fact about the chain: the block was once outside the window, and no node has had to keep it.
A joiner stops there if no other peer or server has given the block 30 s after a listed peer's word, or `archive-patience` after that of a stranger that has served true blocks. Silence, and a bare lack, still end nothing.

**Not taken.** The module could record the window's floor at each widening, which would need nobody's word. That reads two more sets of parameters in every block, and would miss any widening from before the upgrade.

**Tests.** `TestAJoinersArchiveIsCompletedAfterTheUnbondingPeriodIsLengthened` failed before. See also `TestAJoinerWaitsForHeadersThatItsPeerWasOnlyToldToDoWithout`.

**Cost.** A lying peer can shorten the archive of a joiner that has no honest peer or server for that long, [until it gets one](bug-J47-expired-on-one-peers-word.md). Peers of 0.2.0 give no such word.
