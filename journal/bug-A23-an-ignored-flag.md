# A23. `larkspurd export` ignored `--jail-allowed-addrs`

Found by an internal tester, by reading.

**How it showed.** The export succeeded and jailed nobody, so a chain that was to restart without some validators would still have waited for them.

**Cause.** The example chain's exporter dropped the argument. The SDK's own example acts on it only with `--for-zero-height`, which this one has always refused.

**Fix.** It refuses the flag.

**Tests.** `TestAnExportRefusesWhatItWouldNotDo` failed before.

**Cost.** None. A chain with an exporter of its own [can still jail](bug-M8-export.md).
