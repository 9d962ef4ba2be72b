# J48. `join` wrote variables into `config.toml`

Found by the internal test of plain use, January 2027, by reading.

**How it showed.** A `psql-conn` with a password, given as a variable, ended up in the file.

**Cause.** `join` saved every setting that differed from the file's.

**Fix.** It saves only its own, and those given as flags.

**Test.** `TestJoinSavesNoVariable` failed before.

**Cost.** A later `start` needs the same variables.
