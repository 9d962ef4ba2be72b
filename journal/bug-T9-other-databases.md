# T9. Healing judged and deleted databases that were not its own

**How it showed.** Any folder in `data/` whose name ended in `.db` was deleted after a repair, and a sound Pebble database there condemned the node.

**Cause.** The node went by the suffix.

**Fix.** It goes by a list of its own. After a fetch it logs the others, which may now be out of date.

**Tests.** `TestHealingDeletesOnlyWhatTheNodeFetchesAgain`, `TestASoundDatabaseOfAnotherKindDoesNotCondemnTheNode`.

**Cost.** An application's own database is not checked for damage.
