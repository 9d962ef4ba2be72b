# B182. Sentries left too soon, and a relay needed a folder that was not there

**Found by** [an internal review](internal-review-37.md) of the fixes of B42, B50 and B51, on stock nodes, twice each.

| How it showed | Cause | Fix |
|---|---|---|
| An old validator and its sentry were stopped at L, and the new set was down for 60 s. The sentry left after 44 s, and the chain stayed stalled. 0.4.0 resumed. | [B51](bug-B51-a-sentry-that-would-not-stop.md) gave every sentry a limit. | The limit is only for a stop that begins in a stall, which may be the restart that ends it. That is a second plus three blocks' time after the last block. Going by `Overdue`, which takes 5 s more, brought B51 back in its own script. |
| A third leaver was stopped with its sentry, just before two absent proposers' turns. The sentry left within that block, and the chain stalled. | A sentry got a validator's patience only once the notice was in a block. | During a plan it has that from the start, unless the chain has stalled already. |
| A validator with a remote signer and no `data/` yet sent no heartbeats. | B50 put the socket there, before the SDK makes it. | It makes the folder. |

To undo B51 was weighed. Its bug takes only the recommended settings, and this one takes stopping sentries first, which the guide advises against.

**Cost.** If a whole network is stopped during a plan, its full nodes take 40 s plus four blocks' time, as needed validators do.

**Left.** A sentry that is stopped with its validator when a block is already late still has the short limits. One that is stopped in the first seconds of a stall at L waits without limit, as before B51, and the test no longer covers that.

**Tests.** The cases `a sentry, before that` and `a sentry, in lost rounds` of `TestAStopWaitsForItsNoticeAndNoLonger`, and `TestAHomeWithNoDataYetHasARelay`, each failed without its fix. The case `a sentry, in a stall at L` now begins 5 s into the stall, as B51's script does. `TestANodeThatCanHaveNoRelayStillSigns` had used a missing home for its fault, and now uses one that cannot be made.
