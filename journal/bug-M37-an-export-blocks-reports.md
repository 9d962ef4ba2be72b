# M37. After a restart from an export with a report in flight, a provider punishes no more downtime

**Found by** the internal test of hubs, January 2027 (hubs/6).

**How it showed.** A dead validator was not jailed, and there was no alarm.

**Cause.** The export drops the report's time, so nobody can rebuild its packet, and the ordered channel cannot pass it.

**Fix.** The module keeps the `send_packet` event of each report and each payment to the provider, which had the same fault. An export carries those in flight, and that a report awaits its answer. The first block emits them again.
To rebuild the packet from the time of sending would fail once `ccv_timeout_period` had changed, and would do nothing for payments.

**Cost.** One stored event for each packet in flight. One that 0.2.0 sent has none, so let it arrive before exporting.

**Test.** `TestARestartFromAnExportRemembersTheReportThatIsTravelling`.
