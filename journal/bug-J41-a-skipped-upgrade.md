# J41. After an upgrade that was skipped, a damaged node would not replay

**How it showed.** Found by an internal tester of [J33](bug-J33-an-upgrade-never-noted.md)'s fix, which made it. A chain had skipped an upgrade with `--unsafe-skip-upgrades`. A damaged node with no `rpc_servers` exited, beside a peer with every block.

**Cause.** `upgrade-info.json` stays after a skip, and the node took the halt for the upgrade.

**Fix.** A height that the node is told to skip does not count. A replay needs that flag anyway.

**Test.** `TestAHaltForAnUpgradeThatWasSkippedIsNoBarToAReplay` failed before.

**Cost.** None.
