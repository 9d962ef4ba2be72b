# M37. After a restart from an export with a report in flight, a provider punishes no more downtime

**Found by** the internal test of hubs, January 2027 (hubs/6).

**How it showed.** A dead validator was not jailed, and there was no alarm.

**Cause.** The export drops the report's time, so nobody can rebuild its packet, and the ordered channel cannot pass it.

**Open:** not yet tried. `TestARestartFromAnExportRemembersTheReportThatIsTravelling` shows it.
