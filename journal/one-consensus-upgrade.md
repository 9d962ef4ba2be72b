# One consensus upgrade

Two released builds, cd80966 and f060093, computed different app hashes. Both called themselves 0.1.0, both had `ConsensusVersion` 1, and the example chain had no upgrade handler.
So the changelog's instruction to change binaries at one height could be followed only with `halt-height`, which runs no migration.

| Option | Verdict |
|---|---|
| Migrate only through x/upgrade's handler | A chain that swaps at a halt height would run new rules on old state, and never know. |
| The same, and refuse to run on state that is not migrated | It stops an operator who swaps early. But it also stops every chain that has no x/upgrade, or that follows the old instruction. |
| **Keep the version in the module's own store, and migrate from the handler or else in the first block** | Chosen. A later handler then finds nothing to do. |

A node that swaps early, with no upgrade scheduled, computes another hash at its first block and stops, as with any release that changes consensus.

The earlier build's state needed no step. It lacks only fields that the later one already read as unrecorded at zero.

**A plan that is pending** has its defaults spelt out, so one that asked for `shed_after` of 10 s cannot be told from one that asked for nothing. Leaving it would keep [the cheap fork](a-notice-of-leaving.md) open
for just the chains that are in a changeover, so the migration raises exactly 10 s to ten minutes, in that plan and in the one in power. It does the same to an export of version 1. A plan's `max_absent_proposers` of six is left alone, since that costs only time.

**Test.** `TestAReleasedNetworkUpgradesWithAPlanPendingAndChangesHands` runs each release's own daemon, passes a plan and an upgrade by governance, swaps binaries at the halt, and then has a latecomer open the gate.
