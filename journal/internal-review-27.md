# The twenty-seventh internal review: 832b862c, and the checks of 0.3.0

9 January 2027. Three internal tests ran the unchanged programs of 832b862c, and an internal reader went through the changed tests, the assumptions and the proofs. None had written that code.
[The table of bugs](every-bug-since-0.2.0.md) links to each entry.

| Test | Found | Not reached |
|---|---|---|
| Clients' records | M97, M98, V162 | See [the promises](#the-promises). |
| The core and the upgrade from 0.2.0 | G96 | Upgrades under load, in partitions or with a provider; the fixes in 68cffe3c, 675f4a8e and f45ab530; the short bonded pool; tmkms |
| The operator's tools | J51, J52 | Most of its part: gRPC, websockets, the courier, batches, backups, and faults under load |

Eight upgrades from 0.2.0, within two blocks of L, resumed within 11 s and changed hands. They had standbys, remote signers and kills, but no payments.

## The promises

A recorder that imports nothing of the product judged six runs of 832b862c: 12 handoffs, 38,594 transactions, 1,397 packets and about 65 random faults, beside early leavers.
They had no power cuts, wrong clocks, bad disks, liars, sentries, standbys, remote signers, upgrades or EVM, so *held* says nothing of the known issues behind those.

| Promise | Verdict | Evidence |
|---|---|---|
| BR-1; 1.1-1.4; 1.5's chaining | held | 1,735 blocks chained, 2,917 commit replies |
| 1.7, Q-6 | held | 34,786 lookups by five routes |
| 1.8, 1.11, 6.5, TX-5, TX-7 | held | 2,058 codes, 1,136 invalid transactions, 351 "not kept" |
| 1.9, 5.1, Q-3, Q-5, OWN-1 | held | 34,400 states against our ledger, 4,516 proofs |
| 1.10, SIG-2 | held | 10,848 votes watched; no evidence |
| SIG-10 | held | 7,612 answers compared |
| Q-1, Q-2 | held | 67,073 latest heights |
| Q-4, OWN-2 | **broke** (V162) | Otherwise held |
| Q-7, Q-8, Q-10, IBC-1, 2.7 | held | 3,640 searches, 4,061 old blocks |
| Q-9 | held | 40,162 events, 392 first events |
| Q-11 | held | Five nodes killed, and their custody deleted, on `may_leave`; nothing lost |
| Q-12 | held for members and powers | Missed blocks and pay unchecked |
| TX-1, TX-2, TX-3, TX-6, 4.2, 6.6, OWN-3 | held | 32,598 yeses never resent; 6,450 fast sync yeses |
| TX-8 | held | 25 clean stops: exit code, time, no waiting broadcast cut |
| TX-9, TX-10, TX-12 | held in part | 237 yeses behind an expiring one, for seconds; 2,188 shuffled on a websocket; no padding |
| BR-2, 2.1, 2.3, 2.4, 2.9 | held | 255 accepted headers against ours |
| BR-3, 3.1-3.4, 3.7, 3.8, IBC-2, IBC-3 | held | 69 refunds, 3,373 packet searches |
| BR-4, BR-6, 4.1, 4.3 | **broke** (M97 and M98) | Otherwise held: slowest payment 49 s |
| HO-6 | **broke** (M98) | Held under staking. Ten minutes' silence unchecked. |
| BR-5, 4.4, 4.7, 5.4, 6.1, TX-4, SIG-1, SIG-8, JN-1, HO-2, HO-4, HO-12, STK-1, CO-1, CO-3, CO-8 (Hermes), OP-1, OP-2 | held, by outcome only | |
| 1.5, 1.6, 2.2, 2.5, 2.6, 3.5, 3.6, 4.5, 4.6, 5.2, 5.3, 5.5, 6.2, 6.3, 6.9, LAB-1 | held, by the product's own audit only | Two rehearsals to a provider and back |
| BR-7; 2.8; 5.6, 5.7; 6.4, 6.7, 6.8; OWN-4, 5; SIG-3 to 7, 9; TX-11, 13; JN-2 to 11; HO-1, 3, 5, 7 to 11, 13; STK-2; LST-1 to 3; FOL-1 to 4; ICS-1 to 5; MOD-1; PAY-1 to 4; CO-2, 4 to 7; IBC-4, 5; VM-1 to 4; OP-3 to 16; SEC-1 to 5; LAB-2 to 5 | unchecked | |

The check was repeated on 5cc19627, after the last fix, on a crowded machine. M97 and M98 did not show, and V162 did. Otherwise four of its five runs held.
**The fifth broke Q-7 once:** a search by gRPC of heights 134 to 140, at a node that had shown 137, gave a total of 247 where the recorder counted 267. That was not traced.

**No internal test has finished trying the fixes since 832b862c.**

## The proofs

The reader accepted only a part of each argument that a bug cannot be fixed. **None of the fixes in the last column has been built.**

| Bug | Accepted for | Left to try |
|---|---|---|
| K7 | Snapshots under five minutes old, of a whole set's halt, or with memory and a hidden gap | Exempt genesis only for a home with no old note. Have two-thirds attest a halt. Join later rounds if the memo shows no restore. |
| G49 | A clone in a stall, an unmodified twin, a chain's first height | Count a key as ready only once its lease is committed. For a copied sign state, demand a holder's vote from after the standby's start. |
| G84 | A standby that first starts after the cut | Reports signed by a standby's p2p key, registered beforehand |
| N5 | The bound, where over a third leaves | Shed only what a quorum needs. |
| J33 | A chain older than `trust_period` | For a younger one, take headers from peers. |
| V26 | Codes out of turn, by unmodified or dishonest proposers | On an EVM, use up the nonce, or leave the transaction out of proposals. |
| J32 | Events behind unmodified validators, or in block sync | Have our quorum sign a digest of events. Have simulations wait for the next header. |

The arguments for what is left of V55, V58, V75 and V147 were written later, and have had no second reader.

Of the tests that had changed, one had been eased, which hid a part of M66. `FuzzTypedExecution`'s oracle hid V163. The rest were as strict.
The reader also holds that the limit on wasmvm's compiled modules, in docs/trust.md, is a bug. It has no marked test, and is still there.

## Leads that nobody ran

- A packet that has failed once goes behind all fresh ones, however near its deadline.
- Nothing seems to remove `was-reset`, so a reset with `db_dir` unmounted may end the check for a missing disk.
- REST shares one gRPC connection, so a hang-up for lack of room may fail every call on it.
- A standby of 0.2.0 that signed in a stall just before the upgrade may inherit the same right as its holder.
- `block_results` of a pruned block that the archive holds has no `txs_results`, and nothing marks it as partial.

## The long checks

| Check | At | Result |
|---|---|---|
| `make faults`, `make power`, `make wasmd-test`, `make incumbents-test` | 832b862c | Passed |
| `make evm-test` | c62cd1b5, with 6f29f4d1's change | Passed |
| `make sdk54-test`, `make sdk55-test` | 65cc7fb5 | **Failed** 4 of 2,245 tests, and 5 of 2,147 |
| The 123 scripts | 6f29f4d1 | known/J33 shows its bug. transactions/12 fails its set-up, as before. Since V114's fix so do record/1, transactions/1 and transactions/6, which need an async code 0 from a fast node in a stall. With `broadcast-waits-for = "receipt"` by its variable, the last two show nothing, and record/1 still fails. At 5cc19627 the other 119 controls passed. |
| `make links` | 832b862c | **Failed,** because the marked tests of K5 and K15 passed. All its other tests passed. |
| `make planted`, `make follow` | 0b5d1ef5 | Passed, and were not run on later code |
| The race detector on `node` | | Run once, for [the last review](internal-review-26.md), and not again |
| 30 fresh seeds, `make review`, and CI three times running | | Not done |
| `make install`, `make demo` | 5cc19627 | Passed in a fresh clone |

These failures on the later SDKs are not fixed:

| Test | SDK | Why |
|---|---|---|
| `TestTheStakingCoinCannotBeChangedFromUnderTheOldStake`, `TestTheStakingCoinCanBeSetBackThoughSomeOfTheOtherIsBonded`, and on 0.55 `TestCoinsInThePoolThatAreNobodysStakeDoNotMakeItStranded` | Both | The SDK itself refuses the tests' change of `bond_denom`, so they do not reach our guard. |
| `TestEveryAnswerIsAnUnmodifiedNodesOrATrueRefusal` | Both | A fast node's `ModuleAccounts` differs, on 0.55 first in the number of `interchainaccounts`. Probably that query makes a missing account, whose number these SDKs draw from the header. That was not confirmed. |
| `TestAHeartbeatGetsPastAnUnmodifiedSentryWhoseMempoolStaysFull` | 0.54 | V106's marked test passed. |
| `TestOnlyAConfiguredPeerMaySendMoreThanTheChainsBlocksHold` | 0.55 | A stranger's block of 32 MB was received whole, so that bound may not hold there. It was not traced. |
