# The fourth internal review, on separate machines

This review was internal, by a reviewer who had not written the code. The earlier reviews used one machine, where a kill loses no unsynced write.

## Method

Four rehearsals ran side by side on 19 virtual machines. One machine held the clients, hubs, links and records, and was never struck. The others really lost
power, were cut off, or were destroyed, and the rehearsals were not told. Beside each ran the recorder and checker of [the third review](internal-review-3.md). Its wallets
send straight to any node, and send an accepted payment again only after 20 blocks. Eleven kinds of lie were planted in a record, and the checker caught each.

| Rehearsal | Faults |
|---|---|
| Power: 4 to 5 validators, a machine each, 100 MB, 200 payments a second | Every old node loses power in a commit, and again in a checkpoint. Every new one during sync. All nine at L. The old set goes. The new set is split two against three for 12 s, then loses power in a checkpoint. One machine is destroyed, and replaced by an empty one. |
| Minorities: 7 to 7 | Three old validators with 33% are cut off with their clients, then destroyed. After L+1, so are three new ones with 33%, together with the remaining old nodes. |
| The last block, twice: 4 to 4 | The old set is cut off from the new around L, for 8 s and for 11 s. It is ended the moment that any old node says that it has committed L, and what it had yet to send is dropped. |

**Each cut of power landed where it was meant to.** `strace` froze the node at a chosen system call on the store's own files, or a poll did at a chosen share of the fetch.
Then the power was cut, on the whole set at once, so that no peer could hide a loss. The files were hashed before and after, and the logs were on another disk. A checkpoint fell on every tenth block.

| Phase | Frozen | What the cut took |
|---|---|---|
| Commit | The changeset written, not synced | That record. The node came back a block lower, and replayed the block. |
| | The changeset synced, CometBFT's state not saved | Nothing of the store |
| Checkpoint | At the first chunk; before the chunks' sync; before the file's sync; after its renaming | The new chunks, or the new file |
| Sync | At about 5%, 30% and 70%; at the end of the import; at the first changeset | Up to 2 MB of chunks, and receipts |

## The promises, and what checked them

| Promise | From | Checked by |
|---|---|---|
| Saved is final; one block a height; no honest double vote; true balances and proofs | [Promises](../lab/audit/checks.md), 1 | The checker and the audit |
| Light clients follow; the hub's order is kept | 2 and 5 | The audit alone |
| A packet settles once, and in time | 3 | Both; only the audit sees that none is left pending |
| No wait over 60 s; a stall ends by itself; the handoff happens | 4 | Both |
| An accepted payment outlives any group that is cut off, and the old set | 4.2, throughput.md | The checker alone |
| A node that returns catches up before it answers | node.md | The checker |
| A commit that returned survives a loss of power | The store's README | Each node's heights before and after |
| `join` can be stopped at any moment | joining.md | The cuts during sync, and one node started by hand from an empty folder |
| A whole set that crashed resumes by itself | signing-guard.md | Every cut of power |
| Old validators that die as they commit L cost only time | The design | The last block; three attacks on one machine |

## Runs

| | 617db2f | 44b8fc1 | 8da0324 |
|---|---|---|---|
| Power | **Stalled for good** (18) | **Four waits of 69 s** (22) | Kept; slowest wait 57 s (22) |
| Nodes that lost nothing saved, of those cut | 22; five did not start | 27 of 27 | 27 of 27 |
| `join` by hand | Not run | **Never started again** (19) | Kept |
| Minorities | **96 accepted and lost** (13) | **94** | Kept: of 180 answers while cut off, none was yes |
| The last block, both ways | **The chain ended** (15, 16) | Kept | Kept |
| The old set restarts while it holds L back | Not run | **The chain ended** (20) | Passed, once |
| Three of four old nodes die while they hold L back | Not run | Passed | Passed |
| One new validator has L, and dies with the old set | Not run | **The chain ended** (21) | **The same** |

No run showed a fork, an honest double vote, a wrong balance, a false proof or an accepted forgery. The audit passed every run in which the chain went on, those that lost
accepted payments too: its own wallets resend at once, and their slowest wait in the last run was 18 s. Stalls of 11 s or more closed ordered channels whose packets had as little as 10 s to live.

## Findings

18. **After the whole new set lost power, none of it started again.** `join` asked the chain's RPC servers before it opened its own data, and they were those same nodes. It needed
    `config.toml` to have been replaced, as a returning machine's rehearsal does, and many operators' tools. Mended.
19. **A cut of power during sync left `app.toml` and `node_key.json` empty**, and `join` would not start. A rehearsal hid it, by writing them again. Mended.
20. **An old node that restarted while it held L back committed L alone.** It weighed a peer's vote before its own log of consensus was replayed. Mended. It was a race, so one pass proves little.
21. **L may be with just one new validator.** If the others are cut off, and that one is destroyed with the old set, a block that was reported as saved is lost, and the chain ends
    with three quarters of the new power alive. Not mended: [trust.md](../docs/trust.md#what-nobody-can-promise) now says so.
22. **When every node loses power at once, payments accepted in the last moments are lost**: 20 in one run, and 26 in the next. Their log is synced once a second, as throughput.md said, so
    the checker counts these apart. It still falls short of 4.2. The wallets were slow to resend, and two more outages followed, so four payments waited 69 s. Mended in c4d2c05: none was lost at a75ed47.

## Are the tests as strict?

| Change | As strict? |
|---|---|
| The audit counts time at L with every new validator down as an outage | Yes. The same stall was excused a block later before, and one live new validator ends the excuse. |
| The test of the last block cuts for 6 s, not 1.5 | Stricter |
| The load's wallets send on while an answer is on its way | Yes. Waits still run from when a payment was due, and every reply is recorded. |
| Ours: since old nodes wait for the new set, they cannot be caught committing L while it is frozen | They now lose power as they wait. The new nodes are still caught committing L. |

Not checked: the full rate and state, liars, remote signers, stock nodes, a minority cut off while the gate is armed, and a disk that tears a block of 4 KB. Each run was made once.

## Checked again, at a75ed47

The same faults on 19 machines, once, by another reviewer who wrote none of the code. The checker again caught all eleven planted lies.

| Rehearsal | Audit and checker | Slowest wait: audit, checker | |
|---|---|---|---|
| Power | Kept | 22.9 s, 14.5 s | **No accepted payment was lost** (22). 44 good payments were refused (23). |
| Minorities | Kept | 4.9 s, 19.3 s | Of 180 answers while cut off, none was yes. |
| The last block, cut for 11 s | Kept | 10.5 s, 12.3 s | Cut at height 46, with L at 48. Blocks went on. |
| The last block, cut for 8 s | Kept | 9.2 s, 9.3 s | Blocks went on. |

- All 28 cuts of power fell in their phase, and nothing saved was lost. 18 of them dropped writes to the store. One was of `join` by hand.
- Two attacks on the hold at L passed. **The third still ends the chain (21):** the old set and one new validator had L, and were killed; the other three stayed at L-1.
- The 13 earlier scenarios on one busy machine all passed both audit and checker. The slowest wait was 30.2 s.
- Finding 12 is not gone. The stalest answer was 9.8 s old on separate machines, and 13.3 s in the one-machine run of a stall and a crash. These were not traced.

23. **A node that lacks an account's earlier payment refuses the next with `account sequence mismatch`, though another node said yes to the earlier one.** 21 such answers came from
    new nodes within 13 s of the cut of power during their sync, and 23 from the smaller side of the split of two against three. [throughput.md](../docs/reference/fast-node.md) allows that answer, and the
    checker's wallets sent the same bytes again and lost nothing. But a wallet that believes it may sign again, so `catching up` would be the safer answer. Open.

| Test changed | As strict? |
|---|---|
| 32c1f32, `broadcast_test.go` | Yes. Only the error's words changed. |
| 32c1f32, `heal_test.go` | Stricter. Nodes cut off together must now withhold the yes, and the payment must still be saved. |
| 32c1f32, `pool/reactor_test.go` | Stricter on when a payment is safe. Two cases went: a second handoff, now tested only as the sets that the module reports, and a new validator's logging of a payment sent to it unasked. Logging of one that it asked for uses the same line, and its test fails without it. |
| c4d2c05, `pool/log_test.go` | It replaces nothing, but is weak: the package still passes with the call to `Sync` removed, and it does not test that the reply waits. Only the cuts of power check finding 22. |
