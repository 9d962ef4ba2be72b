# Proposer priorities are derived, not believed (J18, N7)

**The problem.** No header covers them. A joiner took them on its servers' word ([J18](bug-J18-false-proposer-priorities.md)), and its archive served whatever a peer had put beside a true block (N7).
J18's entry said that the module could not know them, since ABCI never shows them. That overlooked two heights at which they need no showing: a chain's first, and the first of a set that shares no member with the last.
CometBFT gives both those of a fresh set. From there they follow from the sets alone. Rounds change only a copy.

**The module** follows them from such a height, by CometBFT's own arithmetic, and a node that has just joined reads them from its verified state.

| When to write | Cost |
|---|---|
| In every block | A write in blocks that otherwise have none |
| At each change of set | A change after a million quiet blocks replays them all, within one block |
| **At each change, and every 1,024 heights** | Chosen. Other blocks read and write nothing |

With 180 validators a record is under 600 bytes. The arithmetic takes 0.35 ms in a block that follows another change, and 5.3 ms after 1,023 quiet ones (`BenchmarkPriorities`, on a busy machine).
A chain whose set changes in every block holds three records beside the checkpoints, and those take 1.2 MB at most.

The replay goes one height at a time. `IncrementProposerPriority(n)` rescales only once, so it can differ. Each record has its set's hash, and records of another set, as under a shadow fork, are dropped.
The module's test chain now keeps CometBFT's priorities, and every test holds the records against them after each block.

**The archive** keeps no priorities of a peer's. It walks up its verified sets from the chain's first block, a disjoint swap, or one of the module's last 2,048 checkpoints.
To go downwards instead does not work: a removed validator's priority is lost, and a header need not name the true proposer. Below those heights `validators` gives -1 for each validator.
Zeros would pass for true, as they are at every nth height of n equal powers, and a joiner would believe them. An error would stop relayers.

**Tests.** `TestAJoinerTakesItsPrioritiesFromProvenStateThoughEveryServerLies`, on real processes, takes the place of the marked test, which looked only at the light client.
Also `TestAPeerCannotMakeTheArchiveServeFalsePriorities`, `TestPrioritiesAreUnknownBelowTheFirstCheckpoint` and the module's `priorities_test.go`.

## What is left

On a chain that adopted the module, or upgraded from 0.1.0, they are unknown until a disjoint swap. A swap with members in common, or with early seats, does not end that.
A joiner believes its servers meanwhile, so the watch that refutes a false order and restarts the node stays. A false order costs rounds, and never safety.

**No observation can close it.** Take two chains that differ in one pruned block, in which one unit of power was with another validator. Their priorities differ for good, and their sets are the same from then on.
Until they name different proposers, every header, commit and ABCI call that a node or the module sees is the same on both but for hashes of blocks that nobody has. Whatever either concludes on one, it concludes on the other, and is wrong there.
That lasts long: with 20 validators and 250 million of power, all 19 orders that were one unit off named every proposer of 100,000 blocks. So only a new signed statement, or an action that erases the difference, could help.

**An action that erases it was built** (221729a5, since reverted). For one height the module would give CometBFT the same members with their powers magnified to near its limit. One turn at that scale dwarfs the old priorities, and the return to the true powers divides them away.
Of 20 sets, each taken through 20 random histories on CometBFT's `ValidatorSet`, so many ended with the same priorities in all:

| Total power | Once, 4 validators | Once, 180 | Twice, either |
|---|---|---|---|
| 10⁴, 10⁶ | 20 | 20 | 20 |
| 2.5 × 10⁸ | 5 | 0 | 20 |
| 10¹⁰ | 0 | 0 | 20 |

So it works, which we had not expected. It was dropped because it seats sets that no source offered, which breaks promise 5.2 on a chain that has changed hands.
Evidence at those heights would also carry a power millions of times the stake, and staking slashes by that figure. Any erasing action has the first fault: the module's only lever is the set, and while that follows its source, the argument above holds.

**A signed statement was not built.** Validators of over two-thirds of the power could attest their priorities in a free transaction, and the module adopt them. That would close it on chains whose validators run this node, from that moment on.
It cannot on the others: a stock validator attests nothing, and the module must work with those. Nor does it cover a join before the attestation.
