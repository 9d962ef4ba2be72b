# T20. After a fetch across an upgrade, the supervisor was told too little (open)

**How it showed.** It was what was left of [T12](bug-T12-skipped-upgrade.md). The `upgrade-info.json` that a node wrote after fetching a later state had no `info`, so a supervisor that downloads binaries had no address.

**Cause.** x/upgrade keeps only the name and the height of an upgrade that is done.

**Fix.** The node asks its `rpc_servers` for the plan in the state before the upgrade, and takes it only with a proof against a verified header.

**Tests.** `TestANodeThatFetchesAStateFromAfterAnUpgradeSaysWhereItsBinaryIs` failed before. See also `TestAServerCannotSayWhereTheNextBinaryIsWithoutAProof`.

**Cost.** The halt may come up to 30 s later.

**If every server has pruned that state,** the node looks in its own, which is verified, for the last passed proposal with a plan of that name and height. It takes none that a later plan within another message may have replaced.
`TestANodeSaysWhereItsBinaryIsThoughItsServersHavePrunedThePlan` failed before. See also `TestOnlyThePlanThatGovernancePassedLastSaysWhereTheBinaryIs`.

**Still open.** If x/gov does not have the plan either, it is in no state that the node can verify, and a server's bare word would let it choose what program the node runs. The node says that the binary must be installed by hand.
`TestANodeSaysWhereItsBinaryIsThoughNoProposalHasThePlanEither` is expected to fail. By reading, an old binary that cannot load the fetched state still writes no file at all. No cure for that was tried.
