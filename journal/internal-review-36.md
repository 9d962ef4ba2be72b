# Internal review 36: the core, the links and the operator's tools, at 0.4.0

10 January 2027. Three testers that had written none of the code each took one part of cf1b4505 for about an hour. They had the lists of promises and of known bugs, and were sent first to what nobody had tested. Every find was repeated on the unchanged programs, and had a control. Each tester had three cores of a crowded host, so none of this says anything about speed.

**They found 14 bugs, and no fork, double-sign or lost payment.**

| Part | Finds | Entries |
|---|---|---|
| The core | Three, all from clocks that are set back. One gave an old state as the latest. | [B104](bug-B104-a-clock-set-back-in-a-cut.md), [B105](bug-B105-asleep-until-genesis.md), [B106](bug-B106-a-start-in-the-future.md) |
| Links | Seven, from lying or slow endpoints of a courier. Two let a client expire. | [B142](bug-B142-a-liar-kept-its-turn.md) and the entries after it |
| The operator's tools | Four, of which three are joins or repairs across an upgrade | [B167](bug-B167-a-join-before-an-added-store.md), [B168](bug-B168-a-join-before-sdk-054.md), [B169](bug-B169-a-disk-too-small-for-a-snapshot.md), [B170](bug-B170-a-needed-validator-at-an-upgrade.md) |

## The record of clients

Six runs recorded what clients sent and got back, under drawn faults. Three count. They had 14 handoffs on 10 nodes, at 12 to 22 payments a second.

| Seed | Nodes and faults | Verdict |
|---|---|---|
| 9103 | Stock, standard and fast, with Hermes and a courier. Kills, pauses and partitions. | 8,537 codes 0, 15,129 answers about the latest state and 669 packets held. V26, which is known, showed 42 times. |
| 9104 | Standard and fast. Each kill drops unsynced writes, and pruning is tight. | Held. Thirteen long waits fell in pauses. |
| 9101 | Mixed, with wrong clocks | Two stale answers, which are B104 |

The other three overloaded their cores. In one, the recorder read blocks a minute late, and flagged 73 payments as lost. Two were traced to timely blocks, and none was unsaved at the end. Two more missed their voting period, and had no handoff. **So no network of stock nodes alone was judged.** Nineteen calls were flagged as unanswered at a stop: eight were one batch that came as the listener closed, and the rest were not traced.

The record did not cover overload, remote signers, twins, restored sign states, providers, governance, the view, upgrades, contracts, or any SDK but 0.53.

## What else held

| What | Runs |
|---|---|
| Odd encodings gave the same results, events and hashes on all three kinds of node | 3,421 signed transactions |
| Blocks came within 11 s after a partition or a pause of 11 minutes | 3 |
| IBC v2 settled through a courier alone, with the old node gone | 1,661 packets, on three networks |
| A client 7,000 blocks behind crossed on stock nodes, by a courier and by Hermes | 1 each |
| A provider that halted for 100 s, with eight updates undelivered | 1 |
| Losses of power with torn pages, in a join, repair or skip, on both stores | 123 operations |
| The same on a validator that the chain needs | 87 operations |
| Backup, restore, snapshots and rollback, at 200 to 400 MB | 1 |
| Exports from L-4 to L+3, and a chain from each | 7 |
| A key moved to another home, also in a stall | 16 |

## Leads

Seen, with no script:

- `stalled` is false in the stall after a long absence, which is the one that needs an operator. Five runs.
- Two full nodes that were both 30 s fast, and in each other's `rpc_servers`, still refused queries after 28 s. Once.
- With blocks of 20 ms, a stock follower's handoff did not come in 120 s. Once, and untraced.
- After an upgrade that renames or deletes a store, `rollback` with the former binary panics.
- An interrupted snapshot leaves its chunks behind, and a cut in a repair can leave half a database in `data/kept/`.

By reading only:

- A slow clock may void the check for a long absence. A clock that was briefly fast may mute a validator's pulses.
- A backup by the manual's list lacks `upgrade-info.json`.
- A courier's spending file keeps offers for sequences that a liar made up.

Not tried: real tmkms, `08-wasm`, a provider's updates out of order, liars under a provider, states of gigabytes, and absences beyond `trust_period`.
