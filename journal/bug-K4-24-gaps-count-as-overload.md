# K4-24. One client's gaps make an idle node refuse others

Found by an internal review, and run by the internal test of known bugs, January 2027 (known/K4-24).

**How it shows.** While one client sends 220 payments a second out of order, a quarter of another's are told that there is no room.

**Cause.** `Pool.submit` counts the wait for a predecessor as a wait in a queue.

**Fix.** That time is left out, for the rest of its batch too. Behind a real queue the predecessor itself waits for room or for its check, and still counts.

**Test.** `TestAWaitForAPredecessorIsNoSignOfOverload` fails without it. As first marked, it feigned the wait by backdating the request, which no pool can tell from a queue. It now waits. In the find's script, all 6,660 payments get code 0.

## With one door

The bug came back: the door counted payments that waited for a predecessor as a queue, and 16 of another client's 60 were refused. It now [leaves out what blocks pass over](the-queue-in-blocks.md), and the other client's payments show that of these. `TestOneClientsGapsHaveNoOtherClientRefusedByAnIdleNode` was marked as expected to fail, and passes.
