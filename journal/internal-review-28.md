# The twenty-eighth internal review: 50e372cb, and the last checks of 0.3.0

9 January 2027. Three internal tests ran the unchanged programs of 50e372cb. They began with the fixes that [the last review](internal-review-27.md) left untried. None of the testers had written that code.
[The table of bugs](every-bug-since-0.2.0.md) links to each entry.

| Test | Found | Not reached |
|---|---|---|
| Clients' records | V168, V169, V170, V172, V173 | See [the promises](#the-promises). |
| The core and the upgrade from 0.2.0 | G97, G99, M101 | Slow chains' stops, an export with M88's mark, upgrades with a provider or unmodified sentries |
| The operator's tools and connectors | T110, T111, V170, V171, V174 | `prune`, CosmWasm's backups, providers, lying endpoints |
| The first fixes: signing, joining and searches | G97's cost on processes, and one more case of G49 | V164's race, slow clocks, faults under load |
| The fixes for Ethereum and disks | V175, V176, T112, T113, and the rest of V174 | A home of 0.2.0, backups, a torn log, filters that fall behind |

**No internal test has tried the fixes of G99, V175, V176, T112 and T113, or the last form of V174's.**

Of the changed tests, two of G49's were eased on purpose, since they asserted the exemption that its fix removed. `ModuleAccounts` left the general comparison with an unmodified node, and is compared exactly at two heights.
The new set-up of `TestASetThatRestartsTwiceInOneStallResumesAndEachKeySignsAgain` has had no second reader. The rest were as strict.

The fixes of V114, M97, M98, T109, V148, V149, V160 and V161 held. Those of V112, V147, G96 and M88 each left a neighbouring bug, or made one.

An internal reader accepted the arguments for what is left of V55, V58, V75 and V147 only in part. Their entries say what is left to try.

## The promises

A recorder that imports nothing of the product judged 7 handoffs and 18,261 transactions of 50e372cb, 2,559 of them on an EVM. One run was on SDK 0.54.
The faults were kills, stops, pauses, cuts, wipes, restores, rollbacks, power cuts with torn pages, flushed and full mempools, and sentries.
There were no wrong clocks, slow links or disks, liars, standbys, remote signers or upgrades, so *held* says nothing of the known issues behind those.

| Promise | Verdict | Evidence |
|---|---|---|
| BR-1; 1.1-1.4, 1.10; SIG-2 | held | 1,406 commits, 5,046 votes |
| 1.7-1.9, 1.11, 5.1, 6.5; Q-3, Q-5, Q-6; OWN-1; TX-1, TX-5, TX-7; SIG-10 | held | 13,781 lookups, 17,040 states, 737 codes |
| TX-2, TX-3, TX-6, 4.2, 6.6, OWN-3 | held | 13,094 yeses never resent; 1,014 async calls in a stall got no code 0 |
| TX-8 | held | 10 clean stops |
| TX-9, TX-11 | held in part | For seconds; by one script |
| TX-10, and a batch's order | **broke** (V172, V173) | |
| Q-1, Q-2, Q-10, Q-11, IBC-1, 2.7 | held | 42,378 latest heights |
| Q-4, OWN-2 | **broke** (V162) | |
| Q-7, Q-8 | held | 1,849 searches, and 600 ranges against an unmodified node |
| Q-9 | held on the RPC, and **broke** on the EVM (V170) | |
| Q-12 | held for members and missed blocks | Pay unchecked |
| BR-2, BR-3; 2.1, 2.3, 2.4; 3.1-3.4, 3.7, 3.8; IBC-2, IBC-3 | held | 304 packets, 11 refunds |
| BR-4, 4.1 | held | Slowest payment 24 s |
| VM-1 | **broke** (V168, V169, V170) | |
| VM-2 | held | 2,558 hashes never resent |
| BR-5, BR-6; 4.3, 4.4, 4.7, 6.1; TX-4; SIG-1, SIG-8; JN-1, JN-10; HO-2, HO-4, HO-6, HO-12; STK-1; CO-1, CO-3, CO-8; OP-1, OP-2 | held, by outcome only | The other two tests broke SIG-8, HO-6, JN-9, OWN-1 and OWN-4. |
| 1.5, 1.6, 2.2, 2.5, 2.6, 3.5, 3.6, 4.5, 4.6, 5.2, 5.3, 5.5, 6.2, 6.3, 6.9; LAB-1 | held, by the product's own audit only | One rehearsal |
| All others | unchecked | |

The check was repeated at 51dbca9f, before V175's fix. Only V172 and V173 broke a promise, but for this: once, a node that was joining refused `block_results` with `could not find results`, and not `catching up`.
Its run on cosmos/evm v0.7 failed its set-up, since the harness had killed the node to which it sent the plan. It held when it was run again with that seed.

## Leads that nobody followed

- On cosmos/evm v0.6, a queued payment and its replacement may go to different gateways, or reach peers 2 s apart near a handoff. That would be V147 with no fault.
- Any refusal in a batch seems to stop its later calls from waiting for predecessors.
- The EVM's websocket refused `Origin: http://localhost`, which `init`'s `app.toml` allows.
- A stop's 40 s are by the clock, so with blocks of 6 to 10 s a needed validator may go before it is shed.
- Once, an IAVL node that had missed an upgrade spent its day's one refetch on a snapshot from before it, and exited.
- Once, an upgrade under load ended with a payment unsaved while late sends still arrived. Once, a payment took 70 s in a handoff with crashes and rollbacks.
- After its only endpoint was restored from a backup, a courier took up to 65 s to settle.
- `prove=true` gives no proof for a pruned block, and no error.
- After `reset-state` and an export under a new id, a node serves the former chain's headers below `initial_height`.
- `LARKSPURD_PEERS` beats `start --p2p.persistent_peers` in silence, and a bad value of it is blamed on `config.toml`.
- A sound home is told to `mount its disk` if it has linked databases and no `mounts.json`, and is emptied for `snapshots restore`.

## The long checks

| Check | At | Result |
|---|---|---|
| `.ci/run`, in a fresh clone | d7ab2981, d569f092 | Passed |
| The 123 scripts | 51dbca9f | known/J33 shows its bug. record/1, transactions/1, 6 and 12 fail their set-up, [as before](internal-review-27.md#the-long-checks). So did adopters/3, by V174's first fix. It passed three times with the last, and so did its control once. The other controls were not run again. |
| `make faults` | 51dbca9f | **Failed** `stock-sentries` and `queue-at-the-gate`, where payments waited up to 116 s and 79 s. None was lost. Its last test was not reached. |
| Those two scenarios | d569f092 | Passed, with waits of up to 12 s across the switch |
| `make power SEEDS=12` | 51dbca9f | Passed |
| `make evm-test` | d569f092 | Passed on cosmos/evm v0.6. On v0.7 it was stopped for lack of time. |
| `make planted`, `make follow` | 2c5e803e | Passed |
| Fresh seeds | 5cc19627 | Eight passed. The other 22 were not run. |
| `make sdk54-test`, `make sdk55-test` | | Not run whole again. The tests that had failed were mended, and passed on both. One had shown S34. |
| `make links`, `make wasmd-test`, `make incumbents-test`, `make review`, the race detector on `node` | | Not run again |

The run of `make faults` had four networks on 8 cores of a machine that other checks crowded, and the second run had two on 16 of a quieter one. In the first, `stock-sentries` went 40 s without a block while every old validator's guard let it sign.
So want of CPU is the likely cause, as in K5, but that was not proven.
