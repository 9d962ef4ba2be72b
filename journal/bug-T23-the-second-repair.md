# T23. A second repair deleted the state that the node was on

**How it showed.** In an internal review. What a repair sets aside stays until the node is `ready`. If it was damaged again before that, in any database, its sound and newer state was deleted with no replacement in hand, and the old damaged one was kept.

**Cause.** A second copy was always taken for a replacement that had never been finished.

**Fix.** The step that makes a fetched state usable now also notes that what was set aside has been replaced. If the node has gone on from there, the next repair deletes that, and keeps the newer.

**Test.** `TestASecondRepairKeepsTheStateThatTheNodeWasOn` failed before.

**Cost.** One more file, `set-aside/replaced`.
