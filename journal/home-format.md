# A home says its format

## The problem

cd80966 and f060093 both call themselves 0.1.0, and of some fifteen kinds of file only the chunked store had a version. So a start could not know that an index needs rebuilding, and an older binary opened a newer home without a word.

## Where the mark lies

| Option | |
|---|---|
| One file in `config/` | It may be a read-only mount, and it stays behind when `data/` is copied to another machine. |
| One file in `data/` | The documented backup is `data/*.db`. Restoring one from 0.1.0 would put old databases under a new mark. |
| One in each database | Exact, but every step would have to name its databases, and files outside them need a mark too. |
| **One in `data/`, and one in `state.db`** | Kept. The home's format is the lower, and either can refuse. A backup always has `state.db`. |

A `state.db` that this binary makes is marked as it is opened. Otherwise every join and skip would migrate again, and rebuild what it had just fetched.
An old `archive.db` or index that is put beside a new `state.db` is not noticed. That is a part of a backup, which the manual rules out.

## Killed half-way

The mark is first written as `{"format": 2, "migrating_from": 1}`, so a binary that knows only the older format keeps out of a half-changed home. That protects from format 2 on: 0.1.0 reads no mark.
No progress is recorded between steps. Each must accept its own result, which the two unmarked releases need anyway, and all run again after a kill.

A start migrates twice: before it looks for a state, and after. A node that was killed under 0.1.0 in the middle of a skip may take back databases that were set aside, and those are unmarked.

Offline commands refuse a newer home, and do not migrate an older one. `export` and `rollback` are what an operator runs when an upgrade has gone wrong, and should leave the way back open. No step so far changes what they read.

## What was run

`TestTheHomesOfEachReleaseOpenWholeAndGoOn` builds each release from the repository's history, and runs four nodes of it: both kinds on both stores. They halt at one height.
Each home's first start on the new binary is killed as soon as the mark appears. Then every answer about each earlier height is compared: blocks, results, commits, validators, parameters, balances, proofs, transactions and searches. None differed, and each node took a payment.
That chain has no IBC traffic, and none of its nodes is in the middle of a repair. One case of `TestANodeTakesBackTheStateThatItGaveUpForASnapshot` has unmarked data that was set aside, though by this binary.
