# C70. A limit by the minute was never paced

Found by the internal test of the fixes of links, 9 January 2027 (links3/2).

**How it showed.** A server allowed 360 calls a minute, which is more than a courier needs. The courier used them at once, and was blind for the rest of each minute.

**Cause.** The rate halved at each refusal, and grew with each answer. Such a server refuses once for 360 answers, so the rate never fell below what the courier wanted.

**Fix.** Once a server has stayed closed for 5 s, or says that it will, the rate has a ceiling: nine tenths of what it admitted in that minute. That grows by 5% a minute, is measured again at each refusal, and ends ten minutes after the last.

**Test.** `TestAnAllowanceByTheMinuteIsSpreadOverIt` failed before, with the server out of reach for 42 s. It allows 10 s, with and without `Retry-After`.

**Cost.** The first minute's allowance is [still used at once](bug-C77-the-first-minutes-allowance.md), since nothing has told of the limit. A server that closes once for another reason slows a busy caller for ten minutes, to no less than 4.5 calls a second. A quota by the hour or day is not spread.
