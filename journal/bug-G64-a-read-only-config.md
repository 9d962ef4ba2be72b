# G64. With a read-only `config`, a validator withholds every precommit, and does not say so

Found by the internal test of signing, January 2027, as signing/4.

**How it shows.** It was in none of 20 commits, and its status, its metrics and the doctor gave no cause.

**Cause.** The guard drops a precommit while `last_signatures.json` can be neither replaced nor removed, and its status does not look at that.

**Open:** not yet tried. `TestANodeThatCannotReplaceItsBackupPrecommitsOrSaysWhyNot` is marked.
