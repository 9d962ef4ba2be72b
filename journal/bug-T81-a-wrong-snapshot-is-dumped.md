# T81. `snapshots dump` gave a state that had been found wrong

A lead of the internal tests, January 2027.

**How it showed.** By reading: exports refuse the height at which the validators signed another outcome, but a snapshot that the node had already made there could be dumped.

**Cause.** That command checked only the snapshot's own hashes.

**Fix.** It makes the exports' check too.

**Test.** `TestNoStateIsExportedThatIsBehindCondemnedOrRefuted` now asks for that refusal, and failed before.
