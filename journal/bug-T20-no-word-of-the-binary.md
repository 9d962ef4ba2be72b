# T20. After a fetch across an upgrade, the supervisor is told too little

**Open.** It is what is left of [T12](bug-T12-skipped-upgrade.md). x/upgrade keeps only the name and the height of an upgrade that is done. So the `upgrade-info.json` that a node writes after fetching a later state has no `info`, and a supervisor that downloads binaries has no address.
By reading, an old binary that cannot load the fetched state writes no file at all. In both cases the operator must install the next binary.

**Test.** `TestANodeThatFetchesAStateFromAfterAnUpgradeSaysWhereItsBinaryIs` is expected to fail.
