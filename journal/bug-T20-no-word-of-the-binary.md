# T20. After a fetch across an upgrade, the supervisor was told too little

**How it showed.** It was what was left of [T12](bug-T12-skipped-upgrade.md). The `upgrade-info.json` that a node wrote after fetching a later state had no `info`, so a supervisor that downloads binaries had no address.

**Cause.** x/upgrade keeps only the name and the height of an upgrade that is done.

**Fix.** The node asks its `rpc_servers` for the plan in the state before the upgrade, and takes it only with a proof against a verified header.

**Tests.** `TestANodeThatFetchesAStateFromAfterAnUpgradeSaysWhereItsBinaryIs` failed before. See also `TestAServerCannotSayWhereTheNextBinaryIsWithoutAProof`.

**Cost.** The halt may come up to 30 s later.

**Still open.** If every server has pruned that state, nothing is left to prove the plan by, and a server's bare word would let it choose what program the node runs. The node says that the binary must be installed by hand.
`TestANodeSaysWhereItsBinaryIsThoughItsServersHavePrunedThePlan` is expected to fail. By reading, an old binary that cannot load the fetched state still writes no file at all.
