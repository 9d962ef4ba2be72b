# V155. Pruning does not wait for a peer that is cut off

**Fixed** since 0.3.0. The first attempt, below, could not tell a peer that is cut off from one that has left. Their connections end differently: one falls silent, and the node drops it after 8 s, while the other is closed.
A silent peer's need now lasts for `hold-blocks`, and a closed one's for 15 s as before. So the old set's departure holds no block, and rehearsals run the default. No commit prunes more than 256 blocks.

**Cost.** If a configured peer's machine vanishes, the node keeps an hour's more blocks, once. A firewall that resets connections looks like a peer that has left, and a restart of the node itself forgets the need.

**Tests.** `TestAPeerThatIsCutOffForHalfAMinuteStillFindsItsNextBlock`, on processes, failed before. The rest of this entry is of 0.3.0.

**Found by** the internal test of clients' records, 9 January 2027.

**How it showed.** Four validators that kept 20 blocks or fewer were cut off from their configured peers for 15 s, and pruned the block that those needed. Archives waited for it, and pruned nodes could not skip, since their `rpc_servers` were stranded too. It was seen once. An unmodified node prunes in the same way.

**Cause.** A peer's need lapses 15 s after it was last heard, whatever `hold-blocks` is.

**Built, and left out of 0.3.0.** Silence ended no need, and each block was kept for at most `hold-blocks` past its time. An allowance for each peer would not do, since two that took turns could stop pruning for ever.
It passed the marked test and one on real nodes. But whenever a configured peer left for good, as at every handoff, a node kept an hour's blocks and then pruned them in one commit, whose pause was not measured.
Rehearsals and four tests also needed a new setting to keep their 15 s, so none would have run the default.

**Test.** `TestBlocksAreHeldForAPeerThatIsCutOffForHalfAMinute` is expected to fail.

**Three holes in that fix.** Its test on processes failed once in CI, and in 1 of 10 runs side by side. The peer's only report had been of height 0, so no need was noted. Such a peer now counts at the height that consensus knows. The same runs showed that CometBFT removes a dropped peer twice, once for the socket that it has just closed. Had that come second, it would have hidden the silence, so it is ignored.
After those two mends, 1 run of 20 still stranded the peer. When it came back both ends dialled, one connection was closed, and that ended the hold before any new report. A returning peer now has the usual 15 s from then.
With that, 35 of 40 runs passed within 75 s, twenty at a time on eight cores. The other five were cut off there, and the three logs that were left show no pruned block.
