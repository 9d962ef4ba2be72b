# C71. A limited spare held up a good endpoint

Found by the internal test of the fixes of links, 9 January 2027 (links3/3).

**How it showed.** Each chain had a good endpoint, and a spare that allowed one call a second. Of 24 transfers with 30 s to live, 22 never arrived.

**Cause.** Since the fix of C62 a refused call waits and is sent again. So it did not fail, and nothing led to the next endpoint.

**Fix.** While another fit endpoint is left to ask, a call takes only a turn that is free. It comes back and waits if the others fail.
The limited endpoint stays preferred. Taking its turn away, as before C62, would let a liar with no limit answer nearly everything.
For the same reason three calls still wait for it: reading a client, offering a transaction again, and fetching a tip that was doubted.

Time in the queue no longer counts against an endpoint whose only spares are behind or benched.

**Tests.** `TestALimitedEndpointIsWaitedForOnlyIfItIsNeeded` and `TestALimitedEndpointIsNotLeftForASpareThatIsBehind` failed before. In the script all 24 now arrive, in 4 to 8 s.

**Cost.** In the turn of an honest endpoint that is limited, a liar beside it answers the calls for which it has no room. That can slow a rescue.
