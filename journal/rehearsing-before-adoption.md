# Rehearsing from before a chain adopts

## The problem

`rehearse --state` refused data that lacked the module's store. So a team could try its real state only after the vote that the trial should have informed, and the upgrade itself was never rehearsed.

## The options

| Option | Why not, or why |
|---|---|
| Run today's binary on the fork, pass the upgrade by a vote, and swap binaries | It is the most like life. But that binary has no `rehearsal` command, so the lab could not ask it anything, and the audit would replay on two applications. All that it would add is that x/upgrade halts, which every chain has seen. |
| Apply the upgrade once, while the copy is prepared | Nodes would start on a finished state. No node would run the store loader, and two could not be seen to disagree. |
| **Leave the copy as today's binary leaves a node at that height** | That is the plan in x/upgrade's store, and `upgrade-info.json`. The fork's first block is then the upgrade, on every founding node, and again in the audit's replay. It needs one binary and about 40 lines. |

Only the last was built. The name cannot be found out, since x/upgrade lists no handlers, so `--upgrade` gives it. A wrong one fails the trial block, before any node starts.

## What it costs

The fork's validators are put in before the upgrade, by SDK 0.53's keepers. They wrote 0.50's state as it was. An earlier SDK's, or a forked x/staking's, may differ. An upgrade by `Upgrade.Height` is not rehearsed, since the fork has other heights.

`TestWasmdOnSDK50IsRehearsedFromBeforeItAdopts` runs wasmd 0.54 as it was released, stores a contract, and rehearses that data with the patched binary. Half of the load calls the contract.
