# T65. A failed read gives "no balance"

Found by the internal test of the operator's tools, January 2027 (operator/1).

**How it showed.** With one table of `application.db` unreadable, 190 of 200 accounts had no coins, with code 0.

**Cause.** That of [T64](bug-T64-a-failed-read-prunes-live-state.md): IAVL's iterator takes an error for the end of its range.

Reading goleveldb for this found a second cause, below IAVL. Going backwards, its iterator meets a key's oldest value first. If a read fails before it has met the newest, it returns the old value as valid, and keeps the error for the next step.

**Fix.** Any failed read fails the query. Our reverse iterators stay one entry behind goleveldb's, so an entry is given only once the next step has shown no error (`datadir/iterator.go`). The offline commands use the same iterators.

**Tests.** `TestNoRangeIsCutShortOrStaleWhicheverReadFails`, and `TestAQueryFailsAtAFailedReadAndOnlyALastingOneIsMended`.

**Cost.** A reverse iterator reads one more entry, and copies each. That was not measured.

**On the way.** The script fails only `pread`, and the second look uses `read`, so in the script the node gives errors and starts no repair. A real bad sector fails both. The flaw in goleveldb has not been reported.
