# T75. A power cut after an upgrade leaves a node that cannot start

Found by the internal test of the record, 9 January (record2/3).

**How it showed.** A validator lost power just after an upgrade. `upgrade-info.json` was empty, and the application failed at every start.

**Cause.** x/upgrade does not sync that file.

**Fix.** The node syncs it when a block fails, as the upgrade's does, and at each start, for a file that an unmodified binary wrote.

**Tests.** `TestTheNoteOfAnUpgradeOutlivesALossOfPower`.

**Cost.** Two more syncs at a start. A cut between an unmodified binary's halt and the first start of this one can still empty it.
