# K4-24. One client's gaps make an idle node refuse others

Found by an internal review, and run by the internal test of known bugs, January 2027 (known/K4-24).

**How it shows.** While one client sends 220 payments a second out of order, a quarter of another's are told that there is no room.

**Cause.** `Pool.submit` counts the wait for a predecessor as a wait in a queue.

**Open: not yet tried.** `TestAWaitForAPredecessorIsNoSignOfOverload` is marked.
