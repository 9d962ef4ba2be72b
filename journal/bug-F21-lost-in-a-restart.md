# F21. A standard node that restarted itself lost the payments that it had accepted

**How it showed.** Found by an internal tester of clients and connectors, at 80a8359. A standard node lost its peers for 45 s, and said yes to ten payments. Its `rpc_servers` proved that it was far behind, so it restarted itself, and all ten were gone.

**Cause.** CometBFT's mempool is in memory only, and the process replaces itself at once, whatever the reason.

**Fix.** Just before that, on every road to a restart, the node stops saying yes and writes its mempool to `data/carried-txs`. It reads the list by reflection, without the mempool's lock, which a commit that has met damage never gives up.
Once the next process has caught up, it takes back what no block has had since, and only then serves broadcasts. The file stays until then, through any number of restarts.

A node that has skipped blocks cannot see [what they failed](bug-F8-stale-log.md). To drop everything would lose payments that have had a yes, so it asks its `rpc_servers` for each, for up to 20 s, and leaves out those that they find.

**Tests.** `TestAStandardNodeThatIsCutOffAndRestartsItselfPassesOnWhatItAccepted` on real nodes, and those in `node/carry_test.go`.

**Cost.** One synced write before a restart, and a second reading of the blocks that were missed.

**Limits.** If the disk takes no write, the mempool is lost, and the log says so. After a skip, a payment that failed in a skipped block is offered again if no server says so in time, and a server that lies can have one dropped.
