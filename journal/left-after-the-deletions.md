# What is left after the deletions and the stock mode

This lists, as of 10 January 2027, what the work since 0.3.0 left undone or untried. Open bugs are in [the README](../README.md#known-issues), and are not repeated.

## Targets that were missed

| Target | Where it stands |
|---|---|
| `node/` 4,000 lines shorter by deleting mechanisms | It is about 3,450 shorter, and about 1,050 of those only moved to the module's layer. Deleting the local standby saved nothing, since `take-key` and its refusal cost as much. |
| A list's adopter links 14,000 of our lines | [17,220](public-wiring.md#the-size) |
| The four promises on stock nodes | M110 breaks one. Behind [one stuck endpoint](bug-C91-one-stuck-endpoint.md) packets still wait, though the courier now says so. |
| A stock handoff costs one block at most | [Met](stock-start.md#rehearsals) by `demo.toml`, and by small forms of a mixed set and of `there-and-back.toml`. `attrition.toml` and `late-links.toml` have run only on too few cores, and missed it. |
| Wallets show the true yield | They can ask for it. [An unmodified one](stale-proposals.md) still shows too much. |
| Half the CPU, and the bounds under overload | [Missed](profiled-again.md) |
| The slowest payment on many machines, and with 260 validators on one | [Missed](at-full-size-again.md#after-the-mends) |
| An overlap works on every kind of node, 100 ms away | [Not on stock nodes.](overlap.md#the-newest-commit-lacks-distant-votes) |

## Stock nodes

- A `noise://` signer gets no heartbeats, and the doctor says so.
- Only couriers send `MsgKeepHandoff`. No whole rehearsal has crossed on pruned nodes with no full node.
- SDK 0.54 and 0.55 have no release that asks for low versions. That needs a folder like `families/module53` for each.
- The lab restarts a stock joiner that exits during a partition, whatever the cause, so it could hide a crash of the sender.

## Proposals

- A change of payee or name, or a resignation, must be stored apart from the plan, as rotations are. The basis of staleness is a hash of the stored terms.
- A plan still fails if a member that it keeps rotates to the key of one of its newcomers, which takes that newcomer's signature.
- `propose launch` writes over all of a consumer's initial parameters, since the provider has no conditional update.
- No test covers the terms that a provider's amendment keeps, or the fields of staleness that `tx changeover plan` and `cancel` set.
- A node that is struck off still logs `may leave`, and there are no `liveness` events.

## Nodes

- Two kinds of search and `block_results` took 1.2 to 1.3 times 0.3.0's time [in one run](after-the-proposal.md), and that was not traced.
- S33 is closed on unit tests. Its 40 clients were not run again.
- Generating a state takes about 17 core-seconds a GB, and its profile is flat: zstd 24%, making the records 18%, reading chunks back 17%. To get a large run's start under three minutes, start the old validators' machines first.
- [N5's remainder](what-no-node-can-do.md) is unavoidable only once five-ninths of the power has left. Shedding only what the quorum lacks would close the rest, and leave no slack for a crash.
- `take-key` beside a holder that runs, partitioned, in a stall can double-sign, and has no test.
- The audit's check 6.6 does not require the block to come before code 0. [The independent check](internal-review-29.md) did.
- The long checks were not run: `make faults`, `links`, `power`, `follow`, `wasmd-test`, `incumbents-test` and each SDK's whole suite. Nor were most of the older reviews' scripts. Parts of `make planted` and `evm-test` were.
