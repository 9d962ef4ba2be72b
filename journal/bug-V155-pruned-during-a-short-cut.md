# V155. Pruning does not wait for a peer that is cut off (open)

**Found by** the internal test of clients' records, 9 January 2027.

**How it showed.** Four validators that kept 20 blocks or fewer were cut off from their configured peers for 15 s, and pruned the block that those needed. Archives waited for it, and pruned nodes could not skip, since their `rpc_servers` were stranded too. It was seen once. An unmodified node prunes in the same way.

**Cause.** A peer's need lapses 15 s after it was last heard, whatever `hold-blocks` is.

**Not tried.** A longer life for a need. All peers share one allowance of `hold-blocks`, so one that has gone for good would use up a joiner's time. Each peer needs an allowance of its own first.

**Test.** `TestBlocksAreHeldForAPeerThatIsCutOffForHalfAMinute` is expected to fail.
