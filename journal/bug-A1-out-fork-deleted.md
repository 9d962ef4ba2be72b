# A1. `rehearse --state` deleted `OUT/fork`, whatever it was

**How it showed.** With `--state D/fork --out D` the real node's home was deleted, and the run passed. So was any folder of the user's called `fork`.

**Cause.** The place of the copy was cleared before anything had claimed it, and only OUT inside HOME was refused, not the reverse.

**Fix.** Before anything is made, the run is refused if HOME, or anything that it or its `data` links to, is inside OUT, and if `OUT/fork` exists without the mark that a rehearsal puts in its own copy.
A machine that comes back to a run still replaces its own. The mark is not passed on to the homes that are filled from the copy.

**Tests.** `TestARehearsalOfRealDataDeletesNothingOfTheUsers`, `TestTheHomeMayNotBeInARunsFolderByAnyPath`, `TestACopyReplacesOnlyAnEarlierCopy`.

**A hole.** An internal review found that any rehearsal, with or without `--state`, still wrote over a `report.json`, `report.html` or `endpoints.json` of the user's in OUT, and added to files in `logs`.
OUT is now refused if it has any name that a run writes (`TestARehearsalWritesOverNothingOfTheUsers`).

**Cost.** `--out .` with a HOME below it, or with a folder called `logs`, is refused, though most such runs did no harm.
