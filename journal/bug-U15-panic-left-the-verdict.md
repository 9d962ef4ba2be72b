# U15. A panic never changed the verdict

**How it showed.** By reading: `CONSENSUS FAILURE` on an honest node that later left, or was restarted, was printed above a pass.

**Fix.** A panic that ended an honest node of the chain, or its consensus, fails `run`. The first such line of a log is always recorded, however many came before it.
On a stock node, or one whose disk was corrupted, it is listed as unchecked: CometBFT meets damage by panicking, and `comeback` and 6.1 judge whether the node healed.
A recovered panic is still only printed, since that is also how CometBFT drops a peer.

**Test.** `TestAPanicThatStopsANodeFailsTheRun`.

**Cost.** None.
