# U21. A record whose survey was cut short passed

Found by an internal tester. It broke D64.

**How it showed.** A record passed, with nothing listed as unchecked, with its first survey cut in half, or without the last 5% of its second.

**Cause.** A file is read up to a cut, and the audit misses only those answers that a check cannot do without. The part that was lost could have held a wrong one.

**Fix.** A survey marks its beginning and its end, as [a load client does its end](bug-U7-load-cut-short.md). One with no end fails `run`, or is listed as unchecked if a machine was lost.

**Tests.** `TestEachSurveyMustCloseItsRecord` failed before. `TestOnlyASurveyThatWasCarriedThroughIsClosed` holds the writer to it.

**Cost.** The record gains the marks `survey_opened` and `survey_closed`. Older records are read and judged as before.
