# C88. A spare that lagged by under 30 s stopped rescue for its turn

Found by the internal test of clients, 9 January 2027 (clients5/2). With spares 25 s behind, 8 of 24 transfers that had 20 s to live were refunded, and no risk showed.

**Cause.** [C65](bug-C65-lagging-spares.md)'s fix began at 30 s. Below that, the spare had whole turns, in which it showed no new packet and gave no error.

**Fix.** It begins at 5 s. That alone would have made two holes. A sound endpoint's header can age that much while a slower one answers, so it is read again before it is judged. And a liar could have shut an honest endpoint out for an hour by a small lead, so the pardon now comes after 20 times the lag.

**Test.** `TestALagOfSecondsCostsAnEndpointItsTurnsForMinutes` failed before.

**Cost.** A lagging spare is pardoned more often, and rescue is slow in that turn.

**What failed on the way.** At first a failure of that second reading acquitted the endpoint. The internal test of the fixes of links showed that a spare which was both behind and slow then kept its turns (links5/2). Only an answer acquits it now.
