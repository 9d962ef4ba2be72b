# The twenty-fifth internal review: 29351465, and the fixes after it

These were internal tests on real processes, on 9 January 2027, by testers who had written none of the code. They shared one machine, with three or four cores each, so none reached a real peak load. Each find has its own entry, which names it.

## 29351465

| Area | Finds | What held |
|---|---|---|
| The record, against every promise | 8 (record3) | Four runs at 5 to 25 payments a second, with six handoffs, about 21,000 broadcasts and 2,550 packets: no fork, double-sign or double settlement. |
| Other chains and their clients | 11 (clients), all on the EVM | In one run each: BlockSTM on SDK 0.54 and 0.55; contracts under 12 power cuts; a chain's own sources. |
| Upgrades and the operator's tools | 7 (upgrades) | 18 upgrades from 0.2.0 under load, and three from f060093, with no code 0 lost. About 100 rounds of failing system calls. |

The record's finds broke Q-1, OWN-1, BR-4, BR-5, TX-2, CO-3, CO-7, SIG-6, SIG-8, SIG-10, and checks 4.7 and 6.6.
It did not check SIG-3, 5 and 9, CO-4 and 5, FOL-3 and 4, ICS-2, 4 and 5, or PAY-2 to 4, among others. For light clients and providers it relied on our own audit.

## The fixes

| Area | Finds | Of those, made wholly or partly by a fix | Only read, or not tried |
|---|---|---|---|
| Transactions and answers | 7 (txs3) | 5 | The steady clock, the pace, slow commits, and shrinking proposals |
| The module | 5 (chain3) | 4 | Exports with packets in flight, dropped denominations, the bonus, leases, halts, and load |
| Data | 6 (data3) | 3 | SDK 0.54's block, narrow links, a longer window, `init` and `snapshots dump` |
| Signing | 5 (signing3) | 2 | Handoffs, jumps of the clock, and snapshots with memory |
| Links and tools | 8 (links3) | 5 | Evidence, vouchers, garbled amounts, refunds, and load |
| The mends of the module's finds | 5 (notices4) | 3 | Load, pauses, exports, remote signers and slow blocks |

So again every group of fixes had a hole, and 22 of the 36 were new bugs. One was a fork, and [that fix was taken out](bug-G67-a-long-outage-needs-the-override.md).
No new tester has tried the mends of the other groups' finds, or of the last row's.

The same testers read the tests that the fixes had changed, and the copies of four scripts. The copies of transactions/12, sources/1 and known/K4-2 show their bugs on 0.2.0, and no longer.
That of hubs/8 had been eased. With its own timing it still shows [M38](bug-M38-the-shed-are-paid.md).

These tests are still less strict than the marked ones that they replaced:

- J33's and T77's let the node try genesis or an old snapshot, and then require that it recovers.
- V55's has no bound of 30 blocks. V74's plays the rounds by hand, so it would pass without the wiring to consensus.
- M40's asks a new route, which unmodified clients do not know. S14's applies the wrapper itself, so it would pass if a daemon did not.

## The 123 scripts

Two whole runs, at b8e1425a and b7fdf4d0. In both, only known/J33 still showed its bug. These results need care:

| Script | Why |
|---|---|
| transactions/12 | Its set-up fails, since it gets no code 0. Its copy passes. |
| signing/5 | Its set-up failed in the first run, on a crowded machine. |
| signing/K7 | It restores with no reboot. With one, [K7](bug-K7-restored-whole.md) is still open. |
| hubs/8 | It sheds by a clean stop, which no longer sheds there. Its copy shows M38. |
| sources/1, known/K4-2 with `SHED=1` | Likewise, but their copies pass. |
| sources/8 | Its proposal is refused. |

## Leads

Seen:

- A remote signer that restarts at a failover left its standby in `no_lease`. A validator with a third of the power cannot fail over in a stall.
- A failed read of the consensus log at a start is logged as a corrupt entry, and skipped. That was not tried on a validator.
- A node that gets the new program before its `halt-height` can end up starting with neither.
- After an export under the same id, a node waits for a peer until `trust_anchor.json` is deleted, and its log advises a backup.
- With a dearer new set and a steady load of cheap payments, one `may_leave` had not come when custody2/4 ended.
- On cosmos/evm v0.7, 10 of 804 pending nonces were low, at nodes that lacked an earlier transaction.
- After 70% had been paused for five minutes, four blocks took 52 s, though no node withheld. signing3/4 can still fail by that.
- The doctor gives the wrong advice in a long hold, and says "power to spare" where `status` does not.

Read, and not run:

- During a long hold, a shed validator that the offer lacks no longer counts against the cap, so the outdated set may shrink by a third again and again.
- A notice lapses after 20 s if its node still signs, and an export forgets notices.
- A joiner takes a configured peer's word that older headers have expired, and never asks again ([M42](bug-M42-longer-unbonding-blocks-joiners.md)).
- A node that repairs itself checks that an offered snapshot can be proven, but sets its data aside before it has fetched that.
- After a failed sync, a restarted node reads the page cache, and takes that for saved.
- Stored overflow from an unmodified peer can evict old validators' copies of code 0.
- A batch is sorted by sequence across accounts, so a payment can come before the one that funds it.
- A query can wait 16.5 s in all on a slow disk, where Hermes waits 10.
- A follower's renewals that ripen in different blocks may apply a set with only the first of them.
- The audit's checks 5.2 and 6.3, and `handoff/spec`, know no part of a leaver's seat.
- The signing guard's small files have no checksum of the kind that the node's others now have.
