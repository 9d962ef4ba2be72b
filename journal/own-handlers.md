# Around an application's own handlers

**Problem.** `Install` wrapped the ante handler and nothing else. On Gaia, a fee market's post handler then failed 94 of 94 heartbeats. An application built with depinject
passed every check, and ran no blockers. One that builds its own proposals was told to make room for heartbeats itself. Each of these showed only during a plan, or at the upgrade's height.

## Reaching the handlers

BaseApp has setters for its handlers, and getters for only three.

| Option | Why not, or why |
|---|---|
| Have the team wrap each handler, or pass each in `Config` | Six more lines, and the one that is forgotten fails silently, months later. Depinject sets the post handler out of the team's sight. |
| Wrap the ABCI methods in the node | It cannot reach the post handler, and what a block does must not depend on which `start` runs it. |
| Send heartbeats as something other than a transaction | A stock sentry would not pass them on. |
| **Read the private fields by reflection, and set wrappers with the public setters** | Chosen. It is one function. A fork that renames a field is refused as the application is built. |

The wrapping happens in `Load`, the last moment before BaseApp is sealed, so the order in which a team sets its handlers no longer matters. Two refusals went away with that, and one
came: a store loader refuses any other way of loading the state.

With depinject we wanted no call at all, and could have had it by finishing the wiring inside that store loader. But a team replaces the store loader exactly when an upgrade adds stores.
The wiring would have worked on every day but the upgrade's. So `Load` stays, as the one line beyond the module's config.

## Where heartbeats go in a block

They used to come first, or be appended by the node if the application had a mempool. But first is where an oracle expects its votes, and a strict `ProcessProposal` would reject the appended ones, at the cost of a round
each time. Now they come last, and `PrepareProposal`, `ProcessProposal` and the pre-blocker are shown a smaller block without them. Only those at the very end are hidden. Had we hidden all, a faulty proposer could
put one first, pass `ProcessProposal`, and surprise an application that reads the block in its own `FinalizeBlock`.

## A staking module of the chain's own

We used to replace staking with a wrapper that dropped its updates, which is why only the SDK's own type was accepted: a wrapper hides every interface that it does not know of. Now the chain's module stays, and a stand-in takes its
place only while `InitChain` or `EndBlock` runs.

**That had a bug, which was on the main line for half an hour.** An `InitChainer` also stores every module's version, and the stand-in had none, so a new chain stored 0 for staking, and its next upgrade
would have failed. A rehearsal on a fork of such a chain found it. The conformance test now compares the versions. Its sibling was that, with depinject, the provider's modules had no stored version at all.

## The conformance test

It plays CometBFT's part for one application, for some dozens of blocks. Its own tests plant eleven mistakes, among them Gaia's and the one with depinject, and require each to be named. The SDK only logs an error from `PrepareProposal`, and
proposes what it was offered, so an oracle can die while the chain goes on. The test therefore reads the application's log too.

We left out a second replica, which would find nondeterminism, because some applications cannot be built twice in one process. A rehearsal has many.

## Smaller things

- Without IBC, the archive asked for channels for ever. The example had not changed hands after 500 blocks. It now takes "unknown query path" to mean none.
- Gaia registers stand-ins under the names of the provider's messages, and we linked the real ones for four key prefixes and three phases. Those are now spelled out, and a test holds them to ICS's own.
  That has not been confirmed on Gaia itself.
- A setting that the node refuses, such as an application's mempool under the fast one, was first seen when the new binary started, with the chain halted. `start --check` shows it days before.
