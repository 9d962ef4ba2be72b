# V155. Pruning does not wait for a peer that is cut off (open)

**Found by** the internal test of clients' records, 9 January 2027.

**How it showed.** Four validators that kept 20 blocks or fewer were cut off from their configured peers for 15 s, and pruned the block that those needed. Archives waited for it, and pruned nodes could not skip, since their `rpc_servers` were stranded too. It was seen once. An unmodified node prunes in the same way.

**Cause.** A peer's need lapses 15 s after it was last heard, whatever `hold-blocks` is.

**Built, and left out of 0.3.0.** Silence ended no need, and each block was kept for at most `hold-blocks` past its time. An allowance for each peer would not do, since two that took turns could stop pruning for ever.
It passed the marked test and one on real nodes. But whenever a configured peer left for good, as at every handoff, a node kept an hour's blocks and then pruned them in one commit, whose pause was not measured.
Rehearsals and four tests also needed a new setting to keep their 15 s, so none would have run the default.

**Test.** `TestBlocksAreHeldForAPeerThatIsCutOffForHalfAMinute` is expected to fail.
