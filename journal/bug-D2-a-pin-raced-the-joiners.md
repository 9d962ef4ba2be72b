# D2. `make planted` failed on `late-code`

Found by the checks of 0.2.0, and traced by the internal test of the known bugs (known/D2).

**Cause.** The scenario needs code that nothing uses, but governance pinned the first upload of each phase. A joiner that lacked that code got another app hash, so the rehearsal never reached the audit.

**Fix.** A rehearsal with no load pins only its first upload. A second reader found the test as strict.

**Test.** `make planted` passed, in one run.
