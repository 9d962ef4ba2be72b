# The ecosystem's names

An internal design review found that the code spoke a dialect of its own. "Consumer chain" and "voting power" were nowhere in the
documents, and some words had several meanings: a *duty* was a query, a goroutine and a class in the mempool; a *link* was a linked
chain and also the chain's record of its hub; a `Delegation` had nothing to do with staking. Protobuf names freeze at the first
release, so they were changed before it. Field numbers and the bytes that keys sign are as they were, which is why a heartbeat's signed
text still says `delegation`. Type URLs, one store's name, JSON fields and flags did change, so nothing made before this entry works with what came after.

Older entries keep the old words. [A later pass](the-manual.md) replaced most of those that were left.

| Was | Is |
|---|---|
| hub; `changeover.hub.v1`; `withhub`; `--hub`, `--hub-rpc`, `--hub-client`; `[hub]` in `courier.toml` | provider; `changeover.provider.v1`; `withprovider`; `--provider`, `--provider-rpc`, `--provider-client`; `[provider]` |
| the module and store `hubsource` | the module `providersource`, with the store `ccvsource` |
| the hub's `Link`; `query hubsource link`; `Stage` | `ConsumerRecord`; `query providersource consumer-record`; `ConsumerStage` |
| `Farewell`; purse; `EventOwedSent` | `Offboarding`; payout account; `EventFinalRewardsSent` |
| dropped; `MsgReportDrop` | stopped; `MsgReportStopped` |
| `Entry`; `update_id` | `ProvenValue`; `valset_update_id` |
| the phase linked | awaiting readiness |
| `Seating`, seated, `seating.pml` | `ActiveSet`, active, `activeset.pml` |
| `Absentee`; `Departure`; latecomer | `AbsentValidator`; `DepartingValidator`; late validator |
| `Landmark`; `Moment`; `Roll` | `RecentAppHash`; `BlockInfo`; `AddressSet` |
| `Delegation`, delegate | `HeartbeatKeyGrant`, grantee |
| `Query/Duty` | `Query/ValidatorStatus` |
| `Listed` (a validator on a list) | `ListedValidator` |
| the gate's roll call | confirmation (the signing guard's is still a roll call) |
| `Destination`; `Reckon`; `Judge` | `SourceKind`; `HandleLastCommit`; `HandleEvidence` |
| `x/changeover/{hub,ownstake,list}`; `keeper` | `x/changeover/internal/source/{provider,staking,list}`; `internal/keeper` |
| `pool`; `rounds`; `tip`; `guard`; `quick`; `relay` | `mempool`; `consensus`; `catchup`; `signer`; `fastexec`; `ibcclient` |
| the courier's charge, `press`, witness, keeper | infraction, `submit`, evidence watcher, client updater |
| errand; parcel; carrier | pending message; proven message; relayer |
| the guard's keepsake, judge, ledger | sign state backup, policy, seen signatures |
| the archive's keeper, roster, ledger | filler, stored set, application state |
| the catch-up `Judge`; leap | `Tracker`; skipping by changesets |
| the node's `duty.go`, `gate.go`, `hold.go` | `readiness.go`, `catchingup.go`, `pruning.go` |
| `Condemn`, `Acquit` | `MarkUnusable`, `MarkUsable` |
| room | disk space; block space; the mempool's capacity; `fair.Pool`, whose seats are leases |
| the mempool's duties, desk, letter, `Departure` | protocol transactions, check slot, inbox transaction, `Drain` |
| crowd; lobby; line | the limiter of broadcasts; waiters; admission queue |

## Choices

- **`ConsumerRecord`, not `Consumer`.** The record has a local number beside the provider's `consumer_id`, and two consumer ids would have been worse than one link.
- **The store is not called `providersource`.** The SDK refuses two stores if one's name begins with the other's, and a chain may have a module called `provider`.
- **The laboratory keeps hub, links, payments and saved.** They are the keys of scenario files and reports, which others write and read.
- **Gate, heartbeat, shed, courier and handoff stay.** The ecosystem has no word for them, and the nearest, such as jailing for shedding, would promise something else.

## What it turned up

The audit's specimens hold type URLs under signatures, so all five were recorded again. That, and reading what a renaming would break, found four faults in the tests:

- The move of the tree had taken two strings that seed a rehearsal's keys for paths, and rewritten them. Every seed gave new keys, which did not match the specimens. They are restored.
- The test that the audit shares no code with the product still looked for the old module path, and so could not fail.
- The planted bug that applies an update twice named a line that was no longer there.
- One doctoring worked only if nothing had been recorded after the end of the drain.

The only panics in the old specimens had been CometBFT dropping a peer, which the report no longer counts. Rather than excuse that field,
the `broken` scenario now damages five stock nodes, two of which panicked. A first try that damaged the whole hub only stalled it.
