# A fifth review: what a client is told, by both kinds of node

An internal review, by someone who had written none of the code. The recorder and checker of the earlier reviews were never committed, so they were written anew:
[`lab/review`](../lab/review), which `make review` runs. The reviewer then mended findings 24 and 25, and nobody else has reviewed those changes.

## What a client is promised

| Promise | By | Kind of node | Checked by |
|---|---|---|---|
| One block a height, signed by a quorum of the set that its parent named, across the handoff | Promise 1 | Both | `one-block`, `quorum`, `chained` |
| Saved is final, with the same height and result on every node; nothing takes effect twice | Promise 1 | Both | `saved-is-true`, `same-results`, `at-most-once` |
| Balances and sequences are true at the height named | Promise 1 | Both | `true-state` |
| A non-zero code is final, and so is every error but the one that says otherwise | 6.5, the node's pages | Both | `refusal-is-final` |
| A yes is saved without being sent again, unless a third of the power loses its disks | 6.6 | Fast; on others it may be lost | `yes-is-saved` |
| An account's payments may go to any nodes | The fast node's page | Fast; on others, in order to one node | `good-is-accepted` |
| A node whose state may be old gives no code | The node's page | Both | `good-is-accepted`, but for payments that went to other standard nodes |
| "Not found" says which blocks were searched; an empty search comes only from a node that is sure | 1.7, the node's page | Both | `not-found` |
| A wallet that polls is held for up to a minute, and gets no error | The node's page | Both | `poll-holds` |
| A node that returns catches up before it answers; one cut off alone stops within 3 s | Promise 1, 5.1, the node's page | Both | `catches-up`, `fresh-state` |
| No payment waits for over 60 s | Promise 4 | Both | `waits` |
| Light clients follow, packets settle once, the hub's order is kept | Promises 2, 3 and 5 | Both | The audit alone |
| No key signs twice; a set that crashed resumes by itself | The signing guard's page | Both | The audit; `waits` sees the second |
| Headers and packets are served at pruned heights; history is kept if asked for | The archive's page, 6.8 | Both | The audit alone |
| Strangers cost time only, and the RPC is shared among addresses | 6.7, the page of peers' messages | Both | Not by this review |

The checker's test plants 29 lies in a real record, and the right rule catches each. They were also planted in the whole record of another run, with the same result.

## Runs

Four validators hand over to four, under 20 payments a second from the rehearsal and about as many from the recorder. The machine had 32 cores and a load of 130 to 200.
Every run that finished is listed; one more, of `vanishing-kill.toml`, was stopped for lack of time. Its part of a record breaks only `waits`, by a planned 90 s without a quorum, which this checker cannot excuse. **The audit passed all of them**, those with findings too.

| Scenario | Nodes | Code | Yeses (lost) | Slowest wait | Stalest query | Stalest empty search | Checker |
|---|---|---|---|---|---|---|---|
| `minorities` | fast | 8703c27 | 1,793 (0) | 15.2 s | 14.6 s | 0.4 s | **`good-is-accepted` (24)** |
| `whole-sets` | standard | 8703c27 | 1,510 (22) | 7.7 s | 0.6 s | 0.1 s | Kept |
| `old-disks` | fast | 0abe5f9 | 2,772 (0) | 3.4 s | 0.5 s | 0 s | Kept |
| `minorities` | standard | 0abe5f9 | 2,328 (0) | 16.5 s | 14.6 s | 0.5 s | Kept |
| `whole-sets` | fast | 0abe5f9 | 1,670 (0) | 12.6 s | 0.7 s | 0 s | Kept |
| `old-disks` | standard | 0abe5f9 | 2,979 (0) | 3.7 s | 0.5 s | 0.7 s | Kept |
| `brief-cuts` | fast | 17456a7 | 2,271 (0) | 20.2 s | 19.8 s | 5.9 s | **`catches-up` (26), `not-found` (25)** |
| `brief-cuts` | standard | 17456a7 | 2,787 (15) | 8.2 s | 19.9 s | 12.6 s | **`catches-up` (26), `not-found` (25)** |
| `minorities` | fast | 17456a7 | 1,882 (0) | 15.7 s | 15 s | 5.4 s | **`not-found` (25)** |
| `whole-sets` | mixed | 17456a7 | 1,247 (1) | 11.8 s | 1 s | 1.5 s | Kept |
| `behind-sentries` | fast | 17456a7 | 2,072 (0) | 7.7 s | 3.7 s | 0.1 s | Kept |
| `brief-cuts` | mixed | 74809bc | 2,307 (0) | 20.1 s | 19.8 s | 1.8 s | **`catches-up` (26)** |
| `minorities` | fast | 74809bc | 1,850 (0) | 15.6 s | 14.4 s | 0.8 s | Kept |
| `minorities` | mixed | 74809bc | 1,849 (0) | 15.4 s | 13.4 s | 0.3 s | Kept |

No run showed a fork, a false commit, a wrong balance, a refusal that took effect, a yes lost by fast nodes, or an error for a wallet that polled.
Every answer over 5 s old came from one of two nodes that were cut off together, and named its height. Waits are those of payments that a node took: the wallets do not resend.

Not checked: the full rate, loss of power, strangers, liars, stock nodes, slow blocks, gRPC and REST.

## Findings

24. **When a partition healed, fast nodes told good payments `account sequence mismatch`.** A payment that waits for its predecessor was refused once a block came 2 s later. To a node that
    had been cut off, that was an old block, and the predecessor had been saved seconds before. This is what remained of finding 23. Mended twice over: the node asks again whether it is
    caught up (5aec1c0), and the block must be dated after the call, which covers a cut too short to notice (035e2ba).
25. **A search that was being held could be answered with nothing, up to 12.6 s after the payment was saved.** On both kinds of node, a block that had just been committed counted as
    news, however old it was. Mended (de261ec). The price: where a node's clock is over 3 s ahead of the validators', a search for what is in no block waits the whole minute.
26. **A node that is restarted, or rolled back, while it is cut off with a neighbour answers queries from the neighbour's height**, which was up to 20 s old. The node's page allows it: from
    inside, that is a stall. But the promises say that a node with an old disk catches up before it answers. To refuse would also silence every node that restarts in a real stall,
    when operators most need it. Mended as far as the two can be told apart: for a minute after a start, a node needs a recent block or a quorum's signed roll call. A cut that outlasts that minute is still taken for a stall.
27. **A node that woke from a pause believed the first peer to answer**, which had been paused with it, and gave one answer from a height 6.6 s old. The run that checked the mend of 26 found it.
    A node with an old block now waits for every peer's answer, for at most 3 s.

Standard nodes lost 22 payments that had a yes when whole sets were killed, and 15 when nodes were killed while cut off. Their page says that they may.

## Are the tests as strict?

Every line that was removed from a test since 52c7aee was read. No scenario that existed then has changed.

| In the audit | As strict? |
|---|---|
| 5.2 applies the cap only when someone is newly shed | **Looser, as 6.3 requires.** The old rule demanded that a dead validator be seated again once it grew. Each absence is still held to the cap in the block where it begins, and one that was never seated is not excused. |
| 5.2 after a second approval takes the larger of the first and last sets | A little looser than it could be, for blocks between the two. The record does not have every approval's height. Left. |
| 6.1 accepts two medians for a block's time | Yes. The check is new, and those are exactly the two that CometBFT 0.38.27 accepts. |
| 2.2 and 4.7 no longer look for an operator's step | Yes. Only the tests ever wrote that mark. 4.7's early exit went with it, which excuses nothing. |
| New specimens and doctorings | Yes. Heights and counts follow the new records, further checks that a doctoring may trip are all new ones, and a doctoring must now resemble a real record. |
| 1.11 excuses a node that was told to lie; the drain is longer by a long epoch | Both are in the promises. Neither touches a run that was possible before. |

| Elsewhere | As strict? |
|---|---|
| `replies_test.go` compared shared replies with our own server's, and no longer with CometBFT's | **No. Restored.** |
| `lastblock`: the malformed vote went, and the test's helper took over letting votes for no block pass | **No. Restored,** on the reactor. The rest is stricter: a peer's word no longer ends the hold. |
| The mempool's log was no longer written while a client submitted | **No. Restored.** Still nothing but a loss of power shows that it is synced. |
| **The strangers' volume** (bfd8690, 0008d6e) | **No.** After `strangers.toml` had failed, 24 strangers came to send what 8 would, one makes the heavy attacks where two did, and floods go to one node for every four cores. The same commits changed the node. Every attack is still made, but a pass does not show that the load which failed is now survived. Not restored. |
| The load waits for each answer on a stock mempool (d59bdf7) | A lighter load, and a fair one: no Cosmos node promises more, waits still run from when a payment was due, and fast nodes get the old load. So rates of the two kinds are not measured alike. |
| `TestFromArming…`: the entry is no longer half of the old set | The old form now fails, rightly: a third of the power on the entry's own disk is a yes, and the gate cannot go on without that node. |
| `TestASearchIsEmptyInAStall…`, and the tests of the stall's channel | The channel is gone. Two tests keep "neither yes nor no", and add that the search is held. They missed finding 25. |
| Two tests set `share-wait` to 3 s | Yes. They wait less for the same error. |
| The mempool's gaps and eras | Both are gone from the code. What lies beyond a gap is now tested as never held, and the sets of a duty are compared whole. |
| `TestAJoinerOutlivesOldEvidence…` | Stricter: it must not stop at all. The old assertion moved to a test of an attack on light clients. |
| Heights, pace, holds and offers, with proofs | Yes. The old cases run with listed peers, and strangers' cases are added. |
| The guard's simulation, judge and bulletins; `TestInventedCalls…` | Stricter: liars also replay true calls, and invented keys must be neither kept nor passed on. |
| `TestTheCapHoldsWhenTheShedGainPower` | Reversed on purpose, by 6.3. Four new cases hold the new rule. |
| `restartFromExport`; the held update | Stricter: the set that the last header names, in every phase; each absentee's own time. |
| The fraction in `proofs_test.go` | The chain no longer takes it from the hub, and `rewards_test.go` shows that. |
| The load tests' `finish` | Yes. It follows a payment that is signed anew, and those that expect no refusal now expect neither kind. |
| The refusal of an application's mempool | Moved, and now starts a real node. |

Tests that were replaced later were checked by a second internal reviewer, who had written none of them. No rehearsal was run for this.

| Replaced later | As strict? |
|---|---|
| The planted bug `update-twice` | Yes. It still applies the previous update again after each new one. All five planted bugs find their line and compile under the overlay. Whether each is still caught is for the slow test to show. |
| The doctoring for 5.3 | Yes. It now moves the end of the drain along with that of the load, and demands the same evidence. |
| The route's doctorings | Yes. Only heights changed, and the raw headers change sets at 61, 80 and 113. |
| `broken.toml` | Yes. It fails for the same cause, and has a real panic, so that no field is excused. |
| The figures in `report_test.go` | **No: they were copied from the report's own output. Restored.** The tests now count them from the wallets' entries and the raw headers. Every figure was right. |
| `strangers-full-volume.toml` | Yes. It has the first scenario's seed, load and faults, and undoes each reduction of rate. Parked heartbeats come as 4 every 5 ms and not 8 every 10 ms, and brief connections come more often. The later cap on held connections is above what it asks for. **The nodes do not pass it:** [fast ones collapsed](attacking-our-own-nodes.md#where-it-stands) on eight cores. |
| The adoption test names `node = "standard"` | Its assertions are the same, and that is the node which the guide builds. **But it covers less:** before the split it ran what are now the fast parts, and it no longer takes a stock chain to those. Not restored. |
