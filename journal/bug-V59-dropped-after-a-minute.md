# V59. A stranger could have a code 0 dropped after a minute

Found by [an internal review](internal-review-20-txpath.md), and run by the internal test of known bugs, January 2027 (known/K4-7).

**How it showed.** For eight fees, a stranger stranded 1,600 transactions. Another account's payment, which waited for a top-up, was given up before that came at 90 s.

**Cause.** A log that was half full shortened the hour of every entry.

**Fix.** That path is gone. A full log refuses new promises. The hour also counts only time in which the node was offering the transaction, so a pause does not use it up.

**Test.** `TestAFullBookRefusesNewPromisesAndCancelsNone` and `TestNoCodeZeroIsLostInASeededModel` fail with the minute put back.

**Cost.** Whoever fills a log makes its broadcasts wait for their blocks for an hour, where it was a minute.
