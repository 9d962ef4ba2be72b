# K4-19. Old proposers can choose among a follower's candidates (open)

**Found by** the review of [following](following.md), by reading.

**How it shows.** A candidate's heartbeats are left out for one `heartbeat_life` before the swap. The first set lacks it, and it comes in only by steps. That takes every proposer of 20 s and eight blocks.

**Cause.** Only candidates with a live heartbeat are seated. To the chain, one that was left out is one that was never sent, and it must hand over without the dead (4.4) and must not seat them.

**Weighed, and not built.** To begin the patience again whenever a candidate drops out would make the run of proposers longer. But that wait needs its bound of ten, which one flapping candidate uses up. Heartbeats in vote extensions could not be left out, but candidates have no votes, and old validators may be unmodified.

**Test.** `TestProposersCannotChooseAmongTheCandidatesAtTheSwap` is marked.
