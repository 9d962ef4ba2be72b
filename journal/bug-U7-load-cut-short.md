# U7. A record whose load stopped early passed

**How it showed.** A record that failed 4.1 passed once the load's entries were cut before the plan.

**Cause.** One saved transaction was all the evidence of load that the audit asked for.

**Fix.** The manifest names the load clients, and each writes a mark when it has made its last payment due. A missing mark fails `run`, or is listed as unchecked if that machine was lost.
The payments must also go on to within 30 s, and twenty of their usual intervals, of the end of the load, which covers older records too.

**Tests.** `TestARecordWhoseLoadStopsBeforeTheHandoffFails`, `TestEachLoadClientMustCloseItsRecord`.

**Cost.** The record gains `load_clients` and the mark `load_closed`. Older records are still read.
