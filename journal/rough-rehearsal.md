# What stood between `rough.toml` and a pass

Eighteen nodes of the chain, 300 MB of state and 200 transactions a second, on one machine with 32 hardware threads.
One run of each; the profiles are a few seconds of `perf`.

| Run | Machine | What happened |
|---|---|---|
| Defaults | Shared | Blocks slowed from height 120, before any new node had work to do. 28% of the time went in waiting for the disk. |
| LevelDB tuned, IAVL cache on | Shared, 92% busy | The wait for the disk fell to 4%. Blocks still slowed, and I stopped it. |
| And four threads a node | Its own, and saturated by the run alone | Switched, every safety check passed, all 72,706 payments saved, the slowest after 56.7 s. **Failed** 3.8 and 4.3. |

**LevelDB rewrote the database again and again.** Each node had written 9 GB in under four minutes, for a database of
778 MB. Its log showed one level-0 table merged into 98 MB of level 1 every five seconds. LevelDB compacts a table that
reads often pass through, and a tree's random reads pass through all. With that off and a 32 MB write buffer
(`node/disk/leveldb.go`), a node had written 3.4 GB after close to three minutes, and had compacted 12 times, not 202.

**The IAVL cache was off.** Rehearsal homes name only what differs from the defaults, and the SDK reads a missing
`iavl-cache-size` as zero. Setting its usual 781,250 was my mistake: that is for each store. Nodes grew from about 2 GB
to 6 GB, 100 GB in all, and the collector took 33% and 45% of the two that I profiled, against 9% to 21% before. It is
now 50,000, which hasn't been measured on this scenario.

**What is left is load.** Every node takes its snapshot at the same height, at about 40 s of CPU each. The chain ran at
its proper 0.5 s until the first, at height 150. The second, at height 300, came on top of the backlog from the
partition, with two validators rolled back. From there a slow block made the next one larger, rounds timed out, and
it didn't recover until the load ended. Serving JSON took up to a fifth of whichever node was the endpoint's primary,
and that is at first the largest validator.

I considered having new nodes take snapshots less often and out of step. That would also loosen the audit's check that
blocks were pruned, so I left it.
