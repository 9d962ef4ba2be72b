# B196. Peers' reminders doubled the queue, and began refusals in a peak

**Found by** an internal test of [the new door](the-queue-in-blocks.md), on real nodes.

**How it showed.** In `queue-at-the-gate.toml`, a peak of 1.4 times the capacity for 20 s had 5,792 payments refused. A trace showed the queue of one node jump from 1,413 to 1,995 within a second, and its first refusal then.

**Cause.** The queue includes what peers have offered. Peers offer again what blocks have passed over, which in a peak is most of what the node holds. Those counted twice until the node had looked at them. One refusal makes a node overloaded, and it then works the whole peak off.

**Fix.** Eight of each peer's offers are looked up, and only that share counts which is new. The same run then refused none, and its slowest payment waited 10.3 s.

**What was tried first.** To judge the rate of arrivals over a second, and not by the block. That stays, and by itself left the 5,792, where there had been 6,301.

**Test.** `TestTheBacklogDoesNotCountAgainWhatPeersOfferAgain` failed before.
