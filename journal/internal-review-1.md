# The first internal review

This review was internal, by a reviewer who had not written the code.

The audit was written alongside the code that it checks, so the two can share a blind spot. This review used a
recorder and a checker of its own, kept outside the repository and importing nothing from it, and scenarios that
nobody had tried.

## Method

The recorder joins a rehearsal through `endpoints.json`. It sends payments from three accounts to nodes drawn at
random, and transfers both ways over one link, most with deadlines of 2 to 5 s so that refunds race receipts. Up to
four times a second it asks **every node directly** for a balance and for transactions known to be saved, whatever
is being done to that node. Less often it asks for old headers, and resends saved transactions. It listens to every
node's votes, and writes down each question and answer: 14,000 to 31,000 in a run.

The checker verifies the signatures and counts the power itself. From the rehearsal it takes only who was told to lie.
It can fail: nine doctored copies of a real record (half a commit's signatures gone, a second block signed with the run's
keys, a saved payment denied, a wrong balance, acknowledgements turned to refunds, and so on) were each caught by the
check concerned. Its first two alarms on balances were its own mistakes: the linked chains take no fee, and it had the
wrong name for an attribute of the refund event.

## What is promised, and how it was checked

| Promise | From | Checked by |
|---|---|---|
| Saved means in a quorum-signed block; one block a height; one chain (1.1 to 1.4) | promises.md | Every commit that any node served |
| Sets after L are the hub's, in its order (1.5, 1.6, 5.2) | promises.md | Keys and powers against the sets that signed the hub's blocks; L from the headers |
| What was saved is never denied, and takes effect once (1.7, 1.8) | promises.md, node.md | Lookups of each node, and resends |
| Answers are true (1.9 and 3.3, in part; 5.1) | promises.md | Our accounts' balances, worked out from the blocks for the height that each answer names |
| No honest key signs twice (1.10) | promises.md, signing-guard.md | All votes heard and all commits |
| A node with an old or empty disk catches up before it answers | The design, node.md | Its answers after a restart, against the heights then known |
| Clients follow, unchanged, and accept only true headers (2.1 to 2.4) | promises.md | Their states on the hub and the link |
| A ready node serves every old header (2.7) | promises.md, archive.md | Random heights, L and L+1, after pruning |
| Packets settle once, in time and in order (3.1, 3.2, 3.4, 3.6) | promises.md | The events of both chains |
| No wait is over 60 s (4.1, 4.7) | promises.md | Our own transactions |
| Nothing needs an old node after L+1 (5.4); a damaged node mends itself | promises.md, node.md | Scenarios that kill the old set, and then damage new nodes |

## Runs

Four old validators, four to seven new, one link, 1 MB of state, 15 payments a second and ours, blocks of 500 ms. Each
ran once, on a busy machine. The figures are from the rehearsal's own report.

| Faults | Saved | L to L+1 | Slowest wait | Verdict |
|---|---|---|---|---|
| Old set killed as L commits; a new node wiped at L-2, another paused at L+1 | 958 of 958 | 2.9 s | 9.1 s | Kept |
| Stall at L+1; in it one node wiped, one corrupted, the old set killed; two shared validators | 1,485 of 1,485 | 29.7 s | 32.5 s | Kept |
| Old set crashes at H, one with an old disk; a liar; a new node cut off at L | 1,157 of 1,157 | 2.7 s | 15.1 s | Kept |
| The whole new set wiped at H | 908 of 908 | 10.7 s | 10.8 s | Kept |
| Three of four corrupted, the old set gone | 905 of 905 | 0.5 s | 12.8 s | Kept |
| 100 ms blocks; a latecomer and a restored node rejoin past pruning, with a liar and no old set | 1,261 of 1,261 | 0.1 s | 1.0 s | Kept |
| Three of four rolled back, the old set gone | 497 of 1,219 | 0.5 s | | Stalled without a fork, as 4.7 allows. The reviewer had expected it to resume, and was wrong. |
| `old-backups` | 919 of 919 | 0.5 s | 1.4 s | **Finding 1** |
| `stale-pair` | 912 of 912 | 0.5 s | 3.1 s | **Finding 2** |
| `lost-witness` | 1,056 of 1,056 | 0.5 s | 35.9 s | **Finding 5** |
| `fast-clocks` | | | | **Finding 6**; stopped by hand |

The audit and the outside checker both failed the runs of findings 1, 2 and 5, and the checker found no violation in a run
that the audit passed.

## Findings

1. **A fork, from honest nodes** (`scenarios/old-backups.toml`; 1.3, 1.7, 1.10). The old set was restored from backups
   while cut off from the new. It held its roll call among itself, gave up on its absent peers, and built a second history
   from height 50 with no handoff in it, reporting payments saved there. The guard's only witnesses were its peers.
2. **Old disks vouch for each other** (`scenarios/stale-pair.toml`; 1.7). Two of seven nodes, rolled back and cut off
   together, took each other for the tip. They called themselves ready at height 58, having been at 92, and gave 128
   answers about the latest balance, up to 37 s stale.
3. **`tx_search` by hash finds nothing for a saved transaction** on a node that joined by snapshot: 48 to 172 times a run.
   The lookup by hash says "pruned", but the search cannot, and wallets use it. node.md admitted this; 1.7 does not allow it.
4. **The audit was more lenient than the promises**, by reading:
   - It looked up transactions and state only before the load and after the drain, never on a node that had just come back.
   - A flat "not found" passed 1.7 whenever the node's `/status` lacked the block.
   - A wipe or rollback of a third excused a stall for ever, even of keys that had never signed.

   Its other excuses that were read (outages over 60 s, links with no relayer, false claims before R) follow promises.md.
5. **One lost disk, one double vote** (`scenarios/lost-witness.toml`; 1.10). In a stall, one validator of four prevoted, and was
   wiped while the only node that had heard it was down. It then prevoted otherwise in the same round. signing-guard.md
   named this limit, but 1.10 has no such exception.
6. **`skew` compounded** (`scenarios/fast-clocks.toml`). It was added to a vote's time after CometBFT had raised that to the
   block's. With the whole old set 30 s fast, block time gained 30 s a block, until the chain made one block in 30 s.
   That is a fault of the rehearsal, not of the node: no real clock behaves so.

## After the fixes

The same scenarios, unchanged, once each at f018a89. The cures for findings 1, 2 and 5 keep a mark in `config/`, so they hold
only where that folder outlives the data. Finding 4 was not looked at again.

| Scenario | Audit and outside checker | |
|---|---|---|
| `old-backups` | Both pass | No empty search for a saved transaction, in any of these runs |
| `lost-witness` | Both pass | No double vote. The next block came about 26 s after three of four were back; the slowest wait was 38.9 s |
| `stale-pair` | Both pass | No stale answer |
| `fast-clocks` | Both pass | 1,053 of 1,053 saved; the slowest wait was 12.3 s |
| The first two rows of "Runs" | Both pass | Slowest waits of 8.3 s and 32.8 s |

## Not checked

- By the outside checker: 1.11, 2.5, 2.6, 2.8, 3.5, 3.7, 3.8, 4.2 to 4.6 as such, and 5.3; a replay of state; ICS-23 proofs; the
  hub's packets. It takes the first sets from the nodes, not from the genesis files, and believes events, which no header covers.
- Votes that a node signs and no node takes in. Real loss of power: a kill loses no unsynced write.
- A machine that loses `config/` with its data, which no verb of the contract does.
- Slashing, rewards, shedding, cancellation, hijacked channels, faults on the hub, relayers and couriers, Hermes, remote signers,
  expiry of clients, and anything at scale.

## Checked again, at b1f7c29

A second reviewer, who wrote none of it either, ran the same recorder and checker. Each scenario ran once, two at a time,
on a busy machine (load 24 to 36 on 32 threads). The figures are from the rehearsal's report. The checker again caught all
nine doctored records.

| Scenario | Saved | L to L+1 | Longest gap | Slowest wait | Audit and outside checker |
|---|---|---|---|---|---|
| `old-backups` | 901 of 901 | 0.5 s | 0.6 s | 1.7 s | Both pass |
| `stale-pair` | 894 of 894 | 0.5 s | 2.9 s | 3.1 s | Both pass |
| `lost-witness` | 1,067 of 1,067 | 0.5 s | 20.1 s | 30.9 s | Both pass |
| `fast-clocks` | 1,057 of 1,057 | 0.5 s | 11.2 s | 12.0 s | Both pass |
| The first row of "Runs" | 946 of 946 | 2.9 s | 8.8 s | 9.0 s | Both pass |
| The second row of "Runs" | 1,487 of 1,487 | 29.6 s | 29.6 s | 30.2 s | Both pass |
| `all-restored` | 3,229 of 3,229 | 0.9 s | 13.3 s | 13.7 s | Both pass |

The rest was judged by reading.

**The guard's new exemption (4136afa) is sound under the contract's verbs.** None of them touches `config/`, and the keepsake
is written before a signature leaves the guard, so it is complete. A key still signs nothing at or below it, and with no
precommit at the undecided height it has no lock to break. Two limits lie outside those verbs:

- A failed write of the keepsake doesn't stop signing, yet the lack of a precommit there is now believed. A full or read-only
  `config/`, followed within two heights by the loss of the data, could hide a lock.
- As before, the bound of a third on those who forgot leaves no room for validators who break their own locks on purpose.
  The two together can pass a third. `equivocate` signs only for blocks that don't exist, so no rehearsal can show this.

**Finding 4 is fixed (483609f)**, in all three parts, each with a test in which the audit must fail. What remains: a bare "not found"
passes for a block above the node's own tip, or within one of it, so an old disk is caught by its status and its balances, not
by its lookups. And `tx_search` is asked only by the outside checker.

| Change to a test | As strict as before? |
|---|---|
| ddf4988: the courier's key is funded on both chains | Yes. The assertions are the same. |
| d25e443: the old stake counts what is unbonding | Yes. Stake that merely starts to unbond no longer passes for a slash. |
| d25e443: a planted bug is caught by 4.5, not 4.1 | Yes. It is still one named check, and the apter one. |
| d25e443: a planted bug is caught by `5.`, not 5.2 | **No.** Any of four checks will do. It should name 5.3, the one that catches it. |
| 82db895: the fault scenarios moved | Yes. Four are unchanged, and two gained a limit of 5 minutes, which is tighter than the default. |
| 82db895: they left `make test` | **The tests are, the gate is not.** `.ci/run` runs neither `make faults` nor `make planted`. |

**`make planted` fails at this commit**, as running its `no-guard` case confirmed. The line that it replaces left `node/guard/guard.go`
in 836a138, so that bug can't be planted, and nothing has shown since then that a rehearsal catches a missing guard.

The ten scenarios that came with the contract are unchanged, byte for byte. `rehearsal/scenario/random.go` has one commit, its first.

**Since mended:** the missing guard can be planted again, the doubled update must be caught by 5.3 itself, and a keepsake that
can't be written is removed. If it can't be removed either, the precommit is withheld.
