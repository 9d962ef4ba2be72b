# Internal review 35: the promises, after the last fixes of 0.4.0

10 January 2027. A tester that had written none of the code recorded what clients sent and got back while nodes failed under load. It took the promises from the README, the changelog, [the audit's checks](../lab/audit/checks.md), [the standard node](../docs/reference/node.md), [what clients are told](../node/internal/api/README.md) and [the guide to a lost set](../docs/guides/lost-set.md). It also covers the five things that [review 32](internal-review-32.md) left out: overlaps, removal on notice, following a chain, remote signers and `changeover recover`.

**No fork, double-sign, loss or wrong answer was found. In the last run, at 104c8920e, every promise that was checked held.** One guide lacked a step, without which a recovered chain did not start. On starved cores the 60 s bound broke.

| Commit | Scenes | Cores | Steal | Result |
|---|---|---|---|---|
| 2de992090 | All six, up to four at once | 8, shared, at a load average of 130 to 210 | 0%, where reported | Four waited over 60 s. The last scene's script was unfinished. |
| bebf6c9fd | All six | 16, of which other work took over half | 8% in one sample | Stopped after two minutes, with waits of up to a minute. No verdict. |
| bebf6c9fd | Overlap, life | 16, shared | 2.5% | Held, until the script misused `recover` |
| b6a1f89d1 | All six | 16, 74% busy | 0% | Held, until the recovered chain did not start. One stock node logged a panic as it stopped. |
| 104c8920e | All six | 16, 72% busy | 0% | Held, in 252 s |

The last three commits have the same product.

## What held at 104c8920e

| Promise | Evidence |
|---|---|
| No fork, and nothing runs twice | The audit passed all five rehearsals, with 3,079 blocks and 85,701 transactions on all their chains. 1,251 headers were also verified from outside. |
| No double-sign, also after an empty or an old disk | The audit found none in the votes. In the scene with remote signers, none of 215 blocks has evidence. |
| No client reset | 24 light clients |
| No packet settles twice | 4,365 were sent, and each was received once. None was refunded. |
| No wait over 60 s | The slowest took 27.7 s, in a scene that stops all the validators. At 400 to 800 a second it took 14.9 s. |
| Code 0 means committed, and a refusal is final | 13,189 payments got code 0. There were 518 other codes, and 1,793 answers of `not kept`. |
| Lookups and searches are true | 21,302 lookups and 1,387 searches of a range |
| Proofs verify against signed roots | 32,729, of which our nodes gave 8,557 from 5 to 180 blocks back. On the busy fast nodes half of those took under 3 ms, and 99% under 0.8 s. In the run before, that was 2.6 s. |
| Queries are true at any height, and equal on all nodes | 21,750 matched a proof. 50,846 answers matched another node's byte for byte, proofs included, and 2,737 of those pairs were one of ours and a stock node. |
| The latest state is at most 3 s old | Of 14,241 answers by our nodes, the oldest was 2.87 s old. The judge allowed no slack. |
| Joining by the swarm | 27 downloads were begun, among kills, pauses and wipes of joiners and a kill of a server. Every new set took over, and no node was left behind. |
| A node stops cleanly | 17 stops ended with no error. One scene pauses a node as it stops. |
| An overlap needs no courier | Both links crossed, with relayers that only skip. One slept until it was 59 blocks behind. |
| Removal on notice | Three of seven stopped during the plan, and the chain changed hands. In the run before, the sets show that two were removed, which is what the cap allows. |
| Following a chain | Fast, standard and stock nodes followed through churn, an opt-out and each kind of fault. |
| Stock nodes alone | They handed over to a provider, with a slowest wait of 7.7 s. Their blocks, results, balances and proofs were true. |
| Homes of 0.3.0 open as they are | Four swapped binaries at a `halt-height` under load, two of them after a kill. A disk from before the swap, on a node that keeps every block, made it exit and name `join`, which then worked. |
| Remote signers | A key voted again 2 s after its signer's kill, 12 s after an empty disk, 11 s after an old one, and 2 s after a partition. |
| `changeover recover` | Both survivors made the same file. An export that lacked two blocks was refused. 563 accounts kept their numbers, sequences and balances, and the new chain committed a payment. |

## What broke

**A recovered chain did not start behind remote signers.** The survivors vote at the height where the old chain stalls, and that is the new chain's first height. The guide said only to give signers the new chain id. A signer that kept its one sign state answered `step regression at height 217`, and no block came in a minute. The guide now says that a signer needs an empty sign state for the new id, and the scene follows it. No code changed. The signer was CometBFT's key file and handler, and not tmkms.

**The 60 s bound, on starved cores.** At 2de992090 each node had 0.1 to 0.3 of a core. The busy scene waited 163 s, removal on notice 73 s, and the two scenes with stock nodes made no block for over a minute. Three of the four were stopped by hand. The profiled nodes spent a third to four-fifths of their CPU on RPC calls, but for the fast one, which spent 45% on updating trees. That profile does not tell replays for old queries from blocks, so **whether such queries slow a starved fast node is still open.** No load, fault, seed or limit was changed afterwards.

**A stock node logged a panic as it stopped, at b6a1f89d1.** CometBFT's RPC served `blockchain` after the block store had closed, and recovered from `leveldb: closed`. The check counts any panic, and was left so. It did not recur.

**Stock nodes gave what the manual warns of.** They answered from states that were 20 s old, and gave codes to transactions that later ran. In the last run, 49 that had code 0 from them never ran. Among three kinds at b6a1f89d1, one payment was accepted and lost, by a stock node 0.6 s after its SIGTERM. Only our nodes promise otherwise.

## The method

Five scenes are rehearsals, with the audit, [`changeover-review`](../lab/review/README.md) and a new prover beside them. The sixth is a network set up by the operators' own commands, with the last two.

| Scene, and seed | Network and load | Faults |
|---|---|---|
| Proofs, 3301 | 4 fast to a list of 4, 200 MB, 400 varied a second with bursts of 800 | Amid the download, joiners are killed, paused and wiped, and a server is killed. From the handoff: a pause, a partition, a stop, two rollbacks, a wipe, and a crash of all. |
| Overlap, 3302 | 4 mixed to a list of 4, no courier, 50 a second | During the overlap, each set has a wipe and a rollback, half of the new set is partitioned, and then all the old are killed. |
| Notice, 3303 | 7 standard to a list of 3, 40 a second | Three stop while the new set is partitioned. A new one is killed at the handoff, one is paused as it stops, and all stop. |
| Follow, 3304 | All three kinds, 4 to 5, 30 a second | A kill at the handoff, churn, an opt-out, a pause, a wipe, a partition and a rollback. The couriers are killed, and the old set stops. |
| Stock, 3305 | 4 to a provider's 4, 20 a second | A stop during the plan, a crash at the handoff, a pause, partitions, and a kill of all |
| Life | 4 on 0.3.0, one with IAVL, to a list of 4 with two remote signers. The load is the outside wallets'. | Those in the last three rows above. Half of the list is then lost for good. |

The prover imports nothing of the product. It puts the same question to every node, 3 to 8 times a second at a drawn height, and 4 times a second of the latest state. It asks for proofs of balances and accounts that the block changed, of absent keys, of packets and of six more stores, and for the same values by gRPC's paths. It verifies each header's signatures and its link to the last. An answer's age is how long any node had shown a later block when the question was put. In each record of our nodes, its judge caught six planted lies.

The check changed in these ways after its first runs. No second reader has checked them.

- **Absence beside an empty value.** Eight such proofs failed, on IAVL too, because [ICS-23 refuses an empty leaf](random-seeds.md). The judge now hashes the neighbours' values itself, and has ICS-23 check the rest. All eight then verified.
- **`changeover-review` uses fewer nodes in two scenes:** six of ten in notice, and three of nine in stock. The prover and the audit still cover all.
- **One broken `poll-holds` was 0.3.0's,** as it halted. The verdict now lists cases from before the swap apart. The last run had none.
- **The script of the last scene was wrong four times.** Its signer did not redial. It expected a node that keeps every block to repair itself, though [that node is to exit](../node/internal/recovery/README.md). It ran `recover` before the stall had lasted 30 s, and gave it too early a start time. The product refused both with the right reason.

In the starved run of the busy scene, `changeover-review` also reported 35 false answers about block 176 and later. Its readers were 14 s behind when the run was stopped, and had no results of those blocks. All 33 lookups that named block 176 match its bytes, and the prover's 7,547 proofs of that run verified. The later blocks are not in that record. The judge was not changed.

## Not checked

The signed messages between nodes were in use throughout, but none was forged, and no node from before their common envelope ran beside a later one. Also unchecked: `shed_after`; the end of an overlap; equivocation and strangers; couriers' rescue; refunds, which only a starved run had; overloads; contracts and the EVM; tmkms; a recovery with counterparties; an upgrade by governance; and stock nodes alone after a lost disk.
The largest state was 200 MB, and no question went over 218 blocks back. The homes were in memory, so no disk lost unsynced writes.
In three scenes the audit had no answer about the newest state from some node for 10 s, and left out that part of check 1.7. In the overlap it left out the link to the hub, which had no relayer.
