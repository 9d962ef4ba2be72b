# The twelfth internal review: losses of power and strangers, on separate machines

One reviewer, who had written none of the code, ran [the outside recorder](../lab/review/README.md) beside thirteen rehearsals on 9 or 19 virtual machines. The last such review was [the fourth](internal-review-4.md).
**It found four defects, and all are mended.** Three were of writes that a loss of power takes and a kill does not, so no test on one machine had seen them. One of those stopped a CosmWasm chain for good.
No run showed a fork, a double vote, a wrong balance or a packet settled twice, and no fast node lost a yes.

## What is promised, and what checked it

Numbers are those of [the promises](../lab/audit/checks.md). The recorder's rules are in its README.

| Promise | From | Checked by | Result |
|---|---|---|---|
| Each height has one block, with a quorum, and it is never reverted | 1.1 to 1.6 | `one-block`, `quorum`, `chained`; the audit | Kept |
| What was confirmed as saved is never lost, and nor is history that an operator keeps | 1.7, 6.8 | `saved-is-true`, `not-found`; the audit, which alone asks again for old results | **Finding 3** |
| Killing, pausing, cutting off or restarting a node costs time, but never a right answer | 1.8, 1.9, 6.5 | `true-state`, `same-results`, `same-events`, `at-most-once`, `refusal-is-final` | Kept |
| No key signs twice, even after its disk is lost | 1.10, [the guard](../docs/reference/signing-guard.md) | The audit alone | Kept |
| A node with an old or empty disk catches up before it votes or answers | 5.1 | `catches-up`; the audit | Kept |
| A node that is behind says so, and asks its `rpc_servers` for proof | [The node](../node/internal/catchup/README.md) | `fresh-state` | **Finding 4** |
| A node has all that execution reads, such as contracts' code | 6.4 | The audit's calls of contracts | **Finding 1** |
| A node may lose power at any moment of joining, and none is left behind for good | 6.1, [joining](../docs/reference/joining.md) | Cuts during the fetch, and just after it | **Finding 2** |
| A fast node's yes is saved without being sent again | 6.6, [the fast node](../docs/reference/fast-node.md) | `yes-is-saved`, `good-is-accepted` | Kept |
| A wallet that polls gets no error, unless its node has been down | The node | `poll-holds` | Kept, though [the rule failed once](#the-last-run) |
| Light clients follow, and the new set is the source's | 2, 5.2 to 5.4, 6.2, 6.3 | The audit alone | Kept |
| A packet settles once, and in time | 3 | `packet-once`, `packet-in-time`; the audit | Kept |
| Nobody waits over 60 s, and a whole set that crashed resumes by itself | 4, the guard | `waits`; the audit | Kept, but for findings 1 and 2 |
| Strangers cost time only | 6.7, [the attacks](../lab/rehearsal/stranger/README.md) | All of the above, under all 39 attacks | Kept |
| A courier counts as a relayer | 6.9 | Not run here | |

## Method

Four validators handed over to four, each on a machine of one slow core, with 100 MB of state and 30 to 150 transactions a second. One machine held the load, the hub, the link and the recorder, and was never struck.
With strangers, each validator had a sentry on a machine of two cores, and 16 strangers attacked from two more machines. [The scenarios](../lab/review/scenarios/machines) have no cuts of their own, and a rehearsal learns of one only when the machine returns.

A cut of power dropped every write that had not been synced. To aim it, `strace` skipped a chosen `fsync` and froze the node, or a poll froze it at a chosen stage. Then a whole set was cut at once, so that no peer could
hide a loss. The files' sizes were compared before and after, to see what it took. A checkpoint fell on every tenth block. Now and then the trap missed, and the node was frozen a few seconds later.

| | The faults, in order |
|---|---|
| **Power** | The old set, in a commit or a checkpoint. The new set during its fetch, or just after. All eight as they commit L, and the old never return. The new set is split two against two, and cut in that stall, when a yes is only in the mempools' logs. One new node is restored from a backup. The new set again, in a checkpoint or at the sync of the mempool's log. One new node is wiped. |
| **Besieged** | The attack begins, and never ends. The old validators are cut in a commit, or at the sync of that log, and then all eight at L. One new validator is cut off with its sentry for 12 s. The old set and its sentries go for good. The new set and its sentries lose power together. |

## The runs

Each was run once. The wait is the slowest of the load's, and the yeses are the recorder's. Only fast nodes promise that a yes is saved.

| | Code | Faults, nodes | The audit | The recorder | Wait | Yeses, lost |
|---|---|---|---|---|---|---|
| 1 | b602984 | Power, fast | **Cut short: all four new nodes panicked (2)** | Kept, until then | | 845, 0 |
| 2 | b602984 | One cut of the old set, standard, CosmWasm | **The chain ended (1)**, and we stopped the run | Not judged | | |
| 3 | With mend 1 | Power, standard, CosmWasm | **6.8: a block's results were gone (3)**, and two errors of ours | Kept | 22 s | 2,342, 88 |
| 4 | With 1 and 2 | Power with no wipe, fast | **1.7: a node did not find saved transactions (3)** | Kept | 19 s | 2,131, 0 |
| 5 | With 1 to 3 | Whole sets, then ten single nodes, mixed, CosmWasm | Failed 3.7 and 4.7, by our error | Failed `waits`, likewise | | 2,258, 0 |
| 6 | The same | Besieged, standard | Passed | **`fresh-state`, 31 times (4)** | 18 s | 4,409, 21 |
| 7 | The same | Besieged, fast | Passed | **`fresh-state`, 27 times (4)** | 13 s | 3,198, 0 |
| 8 | efe86cc | Power, standard, CosmWasm | Passed | Kept | 19 s | 1,614, 57 |
| 9 | efe86cc | Power, fast | Passed | Kept | 17 s | 1,538, 0 |
| 10 | efe86cc | Four cuts of whole sets, standard, on stock IAVL with 10 MB | Passed | Kept | 15 s | 2,006, 20 |
| 11 | efe86cc | The sets are parted before L, and the old one loses power as it holds L back; single nodes; all eight. Fast, CosmWasm | Passed | Kept | 14 s | 2,587, 0 |
| 12 | efe86cc | Besieged, standard | Passed | **`fresh-state`, 3 times (4)** | 24 s | 3,541, 21 |
| 13 | 2ce2916 | Besieged, fast | **No verdict** | **`poll-holds`, once**; the rest kept | 13 s | 3,186, 0 |

Machines lost power 148 times in the last six runs. Under attack, the median time between blocks rose by 2 to 11%. In runs 6 and 12 the strangers had private addresses, which a node takes for its operator's own and does not limit, and they filled
some sentries' cores. In runs 7 and 13 they had public ones. In run 10 the cuts damaged the SDK's snapshots, which it does not sync, and the nodes dropped those as they should.

**Our errors.** In run 3 we wiped a node without telling the audit, and restored another from a copy that we had not synced. The audit rightly missed their blocks. From run 8 the wipe is the scenario's own, and from run 4 the copy is synced.
In run 5 our script froze the old set before the load began, and left it for four minutes. A trial of the scripts on one machine did the like, and its nodes, on stock IAVL and four cores between them, had not cleared the backlog five minutes later.

## Findings

1. **A loss of power took the code of contracts that blocks had stored.** wasmvm never syncs it. Each of four validators lost nine or ten files, found that at its start, and waited for a sound peer, of which there was none.
   Now the node syncs what has changed in its [`extension-folders`](../node/internal/statesync/README.md#a-loss-of-power) before each commit (e8e6a99). Syncing the whole file system would have waited for every checkpoint and log, and
   a wrapper around the VM would have been one more thing for each chain to wire. The price is a setting, and 53 ms a block to look over 10,000 files.
2. **A node that lost power just after joining panicked at every start.** CometBFT syncs the fetched state, but not its commit. All four new nodes were lost at once, and only an operator could have mended them.
   The commit is now synced, and a node that lacks it joins again (d701adc).
3. **A loss of power took the results of a block that was committed ten blocks before.** CometBFT writes results unsynced, and then syncs one last write. But goleveldb syncs only its current journal, and had turned to a new one between the two.
   The old one should have been flushed to a table at once, and 10 s later was not. We infer that the signal for it was dropped, as goleveldb's code allows. A fast node's index then could not reach below the hole, and called those blocks pruned.
   The parts of a large block and stock IAVL's nodes are written in the same way. A journal is now synced as it is closed (9b6fae1), which takes two private fields. Syncing every write would have needed none, and cost a sync for each part of a block.
4. **A validator that was cut off with its sentry answered from an old height for 11 s, though it could reach its `rpc_servers`.** It asked them only if a peer claimed to be ahead. Its sentry did refuse, and we infer that the strangers' false claims made it ask.
   A node now also asks for 15 s once its blocks stop (efe86cc). In run 12 it then refused throughout the cut, but gave three old answers as it healed: it had reached the height that was proven nine seconds before.
   So a node that falls behind now waits for a recent block, or 3 s (2ce2916). In run 13 no answer was over 2.6 s old. Every one of these answers was true, and named its height.

Each mend has a test that fails without it. The first test for finding 4 passed without the mend, since a node that is no validator refuses anyway in its first minute. It was replaced before it was committed.

## The last run

We gave the machines back as the audit began, since the time that we had for them was spent, so its verdict is lost. The load had saved all of its 7,506 payments. The drain took 44 s, against 18 s in run 7. This time the old set's machines were destroyed, and we did not trace it.

The recorder's `poll-holds` failed once, wrongly. A wallet polled a node in the second in which it had lost power, and was answered by the next process, 1.0 s later, with `catching up`. The rule excuses a node that has been down, but
knows of that only from a refused connection, and this outage was too short and silent for one. The rule is unchanged.

## What is left

- The second mend of finding 4 ran on separate machines only in run 13, with fast nodes and no audit. Run 12, which failed, was not repeated. On one machine, `minorities.toml` then passed both checks on fast nodes, and at 137d21c so did `behind-sentries.toml` on standard ones. The relayer has changed since these runs.
- A second reviewer, who had written none of this, judged that **the wipe from run 8 on is milder than run 3's**. It keeps the `config` folder, with the guard's last signatures and the trust anchor, and the load was shorter: 151 and 145 s against 200.
  Only run 3 lost a whole disk, and it failed nothing but the check that our own wipe misled. It has not been replaced by a test as strict. That reviewer also found that goleveldb ignores a failed sync of a journal that it closes. The next sync now reports it.
- The recorder misses an outage in which no connection is refused, and does not ask again for old results, so it missed finding 3.
- Uploading code that a chain already has makes wasmvm write that file again. If every node loses power between that and the commit, we expect finding 1 again. It was not tried.
- An extension whose folder is not named is not synced, and the node says so only if it finds no folder at all.
- A rehearsal writes a returning node's settings again, which would hide their loss. Not run: the full rate and state, remote signers, `join` by hand, and a disk that tears a block.
- The strangers made only the attacks that were already known, at the default volume, from two addresses.
