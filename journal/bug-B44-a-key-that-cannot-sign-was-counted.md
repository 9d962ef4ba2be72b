# B44. A stock node's key that could not sign was counted as ready

**Found by** an internal review.

**How it showed.** Validators reset a testnet's sign state, as their logs told them to, and were counted. CometBFT still held the old one, and refused every vote at L+1. A sign state that was mounted as a single file was counted too, and its first vote ended in `CONSENSUS FAILURE`.

**Cause.** The sender read the file again after each block. That shows neither what the node had loaded, nor that it could save.

**Fix.** `KeyFiles` keeps the height that the node loaded, and the log says to restart. Beside a node, it reads that again when the node has refused a connection and come back.
While heartbeats are wanted, it also writes a file beside the sign state, and links the sign state to another name. A link fails across a mount just as CometBFT's rename would.

**Weighed.** To rename a copy over the sign state is the exact test, but it could put an older state back under a node that is signing. The highest height ever seen would have kept `changeover heartbeats` silent after the node's restart.

**Left open.** `changeover heartbeats` cannot know what a node loaded before it started, nor what another user or container may write. A remote signer that signs proposals, but not vote extensions, is still counted: no harmless request shows that.

**Tests.** `TestASignStateThatIsResetUnderARunningNodeTakesARestart` and `TestANodeThatCannotWriteBesideItsSignStateIsNotReady`. A test may not mount, so only the review's script shows that case.
