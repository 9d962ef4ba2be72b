# G83. A long pause needed the override if `/dev/shm` was full

Found by the second internal test of the fixes to signing, 9 January (signing3/4).

**How it showed.** Validators with 70% were paused for 305 s, on a machine whose `/dev/shm` was full. They came back with `long_absence`.

**Cause.** The guard takes a gap in a process's life for a snapshot with memory, unless the machine ran through it. It looked for the time of the boot in the memo, though the process could remember that itself.

**Fix.** The process compares the gap with how far the machine's uptime has moved. A memo with a later signature still makes it a restore.

**Tests.** `TestALongPauseIsNoAbsenceThoughTheMachineHasNoMemo`, and the kind `stall` of [the model](signing-model.md).

**Cost.** None is known.
