# The twenty-fourth internal review: 0.2.0, and its first fixes

These were internal tests on real processes, on 9 January 2027, by testers who had written none of the code. They shared one machine, with two to five cores each, so none reached a real peak load. Each find has its own entry, which names it.

## 0.2.0 (d4857e1e)

| Area | Finds | What held |
|---|---|---|
| The record, against every promise | 5 (record2) | In seven runs, with 15 handoffs and 273,298 broadcasts, there was no fork, double-sign or wrong state. They had unmodified sentries, lossy links, upgrades with power cuts and wrong clocks, and one run of 34 minutes. |
| IBC | 8 (ibc) | In one run each: 356 packets by v1, v2 and an ordered channel, across a handoff and a counterparty's halt; a provider's updates, replayed and out of order; a counterparty's new id. |
| Restores | 7 (restores) | 43 runs of rollbacks, snapshots and restores around H and L; `snapshots dump` and `load`; upgrades of cd80966; an index of 420,000 payments; linked databases. |

The record's finds broke TX-2, JN-1, OP-7, HO-5, BR-4, and checks 4.1, 4.3, 4.7, 6.1 and 6.6. It did not check the promises about links, sources other than staking and lists, couriers, or most of those about signing.

## The fixes

| Area | Finds | Of those, made by a fix | Not tried |
|---|---|---|---|
| Signing | 5 (signing2) | 3 | Random faults under load |
| The module and the courier | 3 (chain2) | 3 | BlockSTM, the block's gas, most of the courier's fixes, and load |
| Custody and the stop | 6 (custody2) | 1 | The EVM, `--trace`, and peers of 0.2.0 |
| Data and the last block | 6 (data2) | 3 | Vote extensions at L, and pruning under failed reads |
| Answers and bounds | 5 (answers2) | 5 | Most of the original cases, and load |

So every group of fixes had a hole, and 15 of the 25 were new bugs. In two storms on the new custody, 33,857 codes 0 were checked against the blocks, and the 328 that were missing all had a deadline or a rival.
No second tester has tried the mends of these finds.

The same testers read the tests that the fixes had changed. Most were as strict, or had asserted the bug. Three of the mempool's had been weakened, and were made strict again. Slightly weaker still is `TestANodeThatIsReadyGoesOnAskingAServerThatWasDown`, and no test checks that subscribers wait for a vouched block under `psql`. `follow.pml` still drops an outgrown claim, which the code now keeps.

## The 123 scripts

One run at 997d8fbe. Every script showed its bug at d4857e1e.

| Group | Scripts | Still shown |
|---|---|---|
| signing | 15 | 5: signing/K7, signing/9, signing/2, signing/4, user/9 |
| chain | 28 | 14: power/1, known/2, known/N5, known/K4-22, adopters/9, connectors/1, user/3, known/M12, hubs/6, hubs/8, sources/2, sources/3, sources/5 |
| data | 28 | 6: incidents/3, operator/2, operator/5, operator/6, known/K4-26, known/J33 |
| answers | 22 | 3: user/6, answers/known-K4-23, incidents/2 |
| bounds | 13 | 8: transactions/8, record/5, known/K4-24, transactions/5, transactions/4, known/K4-17, known/K4-27 |
| links | 17 | 3: user/4, connectors/0, hubs/5 |

## Leads

Seen:

- An upgrade to SDK 0.54 lost six payments that had code 0 and left out their public key, since 0.54.3 refuses those. That became [V77](bug-V77-an-upgrade-voids-a-keyless-payment.md).
- Memory had not levelled off after 34 minutes: 3 MB a minute on the chunked store, and 20 on IAVL.
- A standard node that turns fast refuses searches of blocks that its index still has.
- 0.2.0 stopped making blocks when its only staker double-signed with the bonded pool one unit short.
- One storm left one unsaved payment that was not traced.
- After an export under the same id, a validator that once ran `join` waits for a state, and its log does not say to turn state sync off.

Read, and not run:

- `init` writes defaults even if it then fails, so `init || true; start` can still invent settings.
- A repair's returned `tx_index.db`, or the archive's packets, may have a last block that no header confirmed.
- A rollback of L+1, if the set changes there too, overwrites the copy of L.
- A shed validator whose clock is 16 s slow sends no heartbeat, and so is not seated again.
- A forger of a provider's header can skip its true vote at that height, and go unpunished.
- A forged header at a huge height, once reported, leaves a client that no substitute can recover.
- Strangers who back enough small keys may pass a follower's floor. Units of two coins are compared when `bond_denom` is set back.
- A transaction with gas and deeply nested signatures still reaches the SDK's own decoder.
- An unmodified sentry whose mempool stays full has no room for heartbeats.
- `snapshots dump` does not refuse a height that was found wrong.
