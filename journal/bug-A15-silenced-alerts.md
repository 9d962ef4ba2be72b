# A15. One node that was behind silenced the critical alerts

**How it showed.** Found by an internal tester of the operator's tools, with a real Prometheus. While it scraped a node that was cut off, `ChangeoverMarginThin` did not fire for a chain within 8% of a stall.

**Cause.** A node reports the chain as of its own last block, and each rule took the most hopeful report.

**Fix.** The rules leave out every source whose block is older than another's.

**Test.** The last case of `operator/monitoring/alerts_test.yml` failed before.

**Cost.** Operators must load the new `alerts.yml`, which has a recording rule.
