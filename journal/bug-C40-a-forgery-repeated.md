# C40. A forgery that was repeated outlasted every honest turn

Found by an internal tester of [C29](bug-C29-a-forged-event.md)'s fix. One endpoint of two changed error acknowledgements, and repeated those events with all its other answers. Refunds were still unmade after 143 s, while other packets flowed.

**Cause.** Only a try shows an acknowledgement to be false. Its event is then left alone for up to a minute, and not sought. But any answer could put it back meanwhile, so the forgery was always there first, and no honest endpoint was asked.

**Fix.** An event that has failed is taken only from a search for it, and those searches go to each endpoint in turn. The wait before a retry is now drawn from the second half of its range: at a steady minute, retries would keep falling in the turn of an endpoint that says that they fail.

**Tests.** `TestAnEventThatHasFailedIsSoughtOfEachEndpointInTurn` and `TestRetriesKeepNoSteadyPace` failed before.

**Cost.** Each such event takes a search of its own, which may go to an endpoint that is down. A message that will always fail is tried every 45 s on average, and not every 60.
