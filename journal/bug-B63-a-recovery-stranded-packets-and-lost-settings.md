# B63. A recovery stranded the packets in flight, and lost the upgrade and the vote extensions

**How it showed.** Internal reviews followed the guide. Hermes could not settle a packet that was in flight, a scheduled upgrade was gone, and `vote_extensions_enable_height` was 0. Nothing said so.

**Cause.** No export has these, and the command passed the export through.

**Fix.** It asks the old chain's nodes. The parameters go into the file, and the module schedules the upgrade and emits the packets' events. [The options](what-a-restart-carries-over.md) have a page of their own.

Until a counterparty had recovered its client, `status` and the doctor called it an impostor, and the courier advised `name-clients`. Each now names the recovery.

**Cost.** A new field in the module's genesis state, and a search for each packet in flight.

**Tests.** `TestARecoveryKeepsWhatNoExportHas`, `TestOnlyWhatIsStillInFlightIsCarriedOver`, `TestARestartSchedulesTheUpgradeAndEmitsThePacketsThatItCarriesOver`, and the two on that page.
