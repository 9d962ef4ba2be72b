# T12. A node skipped past a software upgrade with its old binary

**How it showed.** A node that was down through an upgrade applied changesets to the tip, wrote no `upgrade-info.json`, and panicked at every start.

**Cause.** Only executing the upgrade's block writes that file.

**Fix.** A skip that has crossed an upgrade is undone, and the node executes the blocks. One that had to fetch a later state writes the file when x/upgrade says that the handler is missing.

**Tests.** `TestANodeThatWasDownThroughAnUpgradeHaltsForIt`, `TestANodeThatFetchesAStateFromAfterAnUpgradeCallsForIt`.

**Cost.** A node executes blocks until it is past the upgrade, even with the new binary.

**What is left.** [T20](bug-T20-no-word-of-the-binary.md).
