# J37. After a restart from an export, a node made by `join` never got the handoff header

Found by an internal tester of the operator's tools. It was a hole in [J26's fix](bug-J26-the-header-and-the-export.md).

**How it showed.** The node became ready, and said for good that the header was not available. Neither deleting `hearsay.json` nor setting `archive-since` helped.

**Cause.** It asked only for a handoff from before the first height of its genesis file. It takes that to be 1 if it fetched the file.

**Fix.** Once its archive is complete, it asks for any handoff header that it lacks below the archive's lowest.

**Test.** `TestAJoinerFetchesAHandoffFromBeforeItsFirstHeader` failed before.

**Cost.** A node also asks, once a minute until it has it, for a handoff header from before `archive-since`. It is ready without it.
