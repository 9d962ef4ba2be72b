# M32. An export of an older state claimed to be migrated

**Found by** the internal test of restores, 9 January 2027 (restores/7).

**How it showed.** A home of 0.1.0, exported by 0.2.0, kept a `shed_after` of ten seconds.

**Cause.** The export had the program's version, and not the state's.

**Fix.** It has the state's, and the import runs every step of the migration from there.

**Test.** `TestAnExportOfAStateThatIsNotYetMigratedIsMigratedAtItsImport`.
