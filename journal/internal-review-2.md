# The second internal review

The store, the swarm, the pool, the index, block gossip, `quick` and routes all came after [the first review](internal-review-1.md).
This one was internal, by a reviewer who had not written them, with a new recorder and checker that import nothing from this repository.

## Method

The recorder joins a rehearsal through `endpoints.json`, and talks to **every node directly**, whatever is being done to it.

- Sixty wallets pay through nodes drawn at random. **Once a node says yes, they do not send again** for 20 s and 20 blocks. The
  rehearsal's own load resends after two blocks, so its audit cannot see a payment that was accepted and dropped.
- One busy account sends each payment to another node, as soon as the last was accepted.
- A thief sends twelve kinds of forgery, each time just after the victim's true signature has been cached. Another account sends
  rivals for one sequence to different nodes at once.
- Several times a second, each node is asked for a balance (with and without proof, new and old) and for a saved transaction.
  Less often it is asked for an old header and a search by event. Every vote is heard.

A run leaves 30,000 to 60,000 questions and answers. The checker counts signatures and power itself, and works out the balance
from the blocks. It can fail: eleven doctored copies of a real record were each caught by the check concerned.

It also raised three false alarms, and was corrected: stock IAVL's "version does not exist" is no balance; any node may lack the
newest block; and a payment that waits behind a backlog is not lost.

## What is promised, and how it was checked

| Promise | From | Checked by |
|---|---|---|
| Nothing saved is lost or changed; one block a height; no honest key signs twice (1.1 to 1.4, 1.8, 1.10) | promises.md | Every block, result and vote, and old headers from every node |
| A node with an old, empty or damaged disk catches up before it answers (5.1) | node.md | Its answers against those it gave before, and against the tip when it was dead |
| Answers and proofs are true (1.9) | promises.md, store/tree | One balance and one absence, against the blocks and the signed root |
| A lookup never says "never happened" (1.7) | node.md | `tx` and `tx_search` for saved transactions; the range that an error names must leave them out |
| No accepted payment is lost with its node or with the old set (4.2) | throughput.md | Wallets that do not resend |
| A busy account stays in order, and is not refused | throughput.md | Its payments' places and refusals |
| Overload is refused clearly | throughput.md | 130 MB sent during a stall, and 11,000 payments ahead of their turn |
| Results are a stock node's, whatever is sent | `quick` | The forgeries; a stock-store node in one run; and the trial below |
| Forged chunks and changesets are refused | joining.md | Reading; and nodes that join and mend beside two liars, whose answers are then checked |
| Packets settle once and in time (3.1, 3.4); no wait is over 60 s (4.1) | promises.md | Both chains' events; our own payments |

**A hostile proposer.** An application with `quick` and one without were given 600 blocks of 24,000 random transactions: wrong and
missing keys, multisigs, every sign mode, fee payers, accounts made in the same block, repeats and flipped bits. Half were cached first,
and half of the blocks followed an abandoned proposal. 7,659 succeeded, and every root, code, event and unit of gas agreed (logs were not compared).
With one check taken out of `quick`, the trial fails.

## Scenarios

Four old validators, four to seven new, one link, 100 payments a second and about 100 of ours.

| Name | Faults |
|---|---|
| Cut, then killed | An old node cut off before L, and the old set killed at L. A new node cut off and wiped; two cut off together and killed. |
| Mending among liars | A liar in each set. Joiners killed halfway. A node corrupted and killed while it mends; one rolled back and then corrupted; one paused past pruning. |
| Round trip | To the hub, to staking, to a list. An equivocator at the first L, slow nodes at the second, and each later set killed as it hands over. |
| Stall and crash | The whole old set crashes. A stall at L+1, in which the old set dies, one node is corrupted and one rolled back. Then two throttled and one wiped. |
| Flood | The gaps and the large transactions above, with three of seven paused. |
| Fast list | To a list, with a shared validator, 100 ms blocks and 200 MB. Joiners cut off and wiped, the old set throttled and gone, two rolled back, all killed. |

## Findings

No run showed a fork, a double vote by an honest key, a wrong balance, a false proof, a stale answer from a node that had come back,
a denied transaction or an accepted forgery.

1. **Accepted payments were lost with a node that was cut off**: 19 in one run, which the audit passed. `broadcast_tx_sync` said yes when
   its wait for a peer ran out. It now gives an error, and none was lost that way again.
2. **A proposer could make a saved payment look failed** (1.7), by repeating it. A node that lacked the first block answered with the
   repeat's result, and the sender might pay twice. It now says that earlier blocks are pruned. This covers a repeat that fails on its
   sequence. One that fails sooner, on its fee or its deadline, is still reported as failed.
3. **The audit failed a sound handoff to staking** (1.5). The observer asked one node for the staking set, and the audit rightly ignored it,
   since that node had been told to equivocate. It now asks up to eight.
4. **Payments ahead of their turn, which cost nothing, got a busy account refused**: 89 times in the flood. The oldest gaps are now shed,
   and the flood then caused no such refusal.
5. **One liar could make `join` exit** for want of room, by claiming a vast state. Found by reading, and since mended.
6. **Not mended: the pool lives in memory, and "yes" means one peer has it.** Two nodes cut off together confirm each other for the few seconds
   until they notice; killed, they lost 3 payments. A whole set killed at once lost 1 and 15. Nothing that was saved was lost.
7. **Not mended: payments are served oldest first, whatever their size or fee.** Behind the flood, ours waited 34 s and 42 s, 14 of them for the stall.

## Are the tests as strict as at e4a5d27?

| Change | As strict? |
|---|---|
| The guard counts a neighbour only once it has passed the question on; the fixture's neighbour now does | Yes. The product is stricter, no assertion changed, and the old fixture lives on as a test that must wait. |
| The planted bugs: the guard's line, and 5.3 in place of `5.` | Stricter. |
| The gossip, intake and recheck tests, replaced by the pool's | Yes. Order, bounds, waiting while behind, leaving and expired deliveries each have a successor, on the real application. |
| A damaged validator mends: the chunked store in place of IAVL | It was not, for a while. Both are now run. |
| Forged snapshots on IAVL nodes; joining by `join`; the index's new name; 40 s of advice; heartbeats by delegation | Yes. |
| A second plan for the same source is no longer refused; `there-and-back` parses | Yes: the behaviour was meant to change. |
| The audit in parallel, verifying each signature once | Yes. Its doctored records are unchanged, and more were added. |
| The audit: 100 ms of slack between machines; a watcher on a lost machine; packets to a provider channel that was closed on leaving | The first two could not arise before. The last was passed too easily, and other loosenings were missed: see the second reading below. |
| `random.go` | Yes. Seeds 1 to 50 are pinned by a hash. |

**Where a rehearsal sees less than it might.** Its load hides finding 1. Above 24 nodes, only some are asked for the votes that they hear. Its liar
flips bytes, but never lies about what it holds, and never proposes a hostile block: findings 2 and 5 were out of its reach.

## Not checked

Remote signers (read only), loss of power, many machines, anything near 1,500 payments a second or 30 GB, light clients, and that a new
set is its source's. The first sets are taken from the nodes, and events are believed.

## Was the audit loosened? A second reading

Every change to the audit and the rehearsal since e4a5d27 was read by someone who had not written it. The rule: a run of a
size that existed then must be judged at least as strictly now.

| Change | Verdict | What was done |
|---|---|---|
| Pruning allows 30 s of held blocks (8c4ff9e) | Stricter than e4a5d27, where snapshots always allowed 40 s or more. But looser than the check that had just caught a real fault, below | Allowed only if a node ends behind the tip and was lately heard from |
| A lost machine counts as a kill, and its watchers are excused from 2.1 | Sound. A lone machine cannot be lost, no scenario's fault can name a watcher, and no safety check is excused. A node that brings down its own machine would pass as a fault, but the report lists it | Documented |
| 100 ms of slack in 1.7 | Sound: it is zero on one machine | Documented |
| Votes from 576 / nodes sources | **Looser** from 25 nodes on: 12 sources at 48 nodes, where there had been 24 | 24 again, up to 64 nodes |
| Latest headers by turns | **Looser** from 25 nodes on | Every second again, up to 64 nodes |
| Spot checks at 64 a second | The same up to 64 nodes | Documented |
| Watchers get 25 s | **Looser** at every size | 10 s again, up to 125 watchers |
| 3.8 excuses updates on a closed provider channel | **Looser.** It left the closure to 5.5, which looks only at hubs that were handed the chain: one closed under a waiting plan went unjudged | Only after that hub has handed over, or after a cancellation |
| 4.4 on routes | The same for one handoff to a hub; stricter where a cancelled plan is renewed | |
| 1.5 and 5.2 on routes | The same for a hub. Staking's sets must now date from the approval, which is stricter. A list may lose a key only on evidence in a verified block. Nothing requires that it does, as before | |
| The load resends what failed without events | **Looser.** It was made for the baseline, but would also have let our own chain fail a valid payment in one block and run it in another, as a mere refusal | For the baseline alone |

Above 64 nodes, 1.10 is weaker than it looks: at 260, four nodes report votes. A double vote that reaches none of them,
no commit and no block's evidence goes unseen, unless the signer was to lose its disk and so has its log read.

### Why `old-backups` kept block 111

The four old nodes came back at height 47, found their next block pruned, and fetched the state again at about height 144.
A joining node asked its peers to hold blocks from the *median height of its peers*, and three of its seven peers were as far
behind as itself. A peer rounds such a request up to its oldest block, so it stops pruning altogether. The request was also
filed under another name than the node's own reports, so it outlived the node's arrival at the tip by 15 s, and the run ended 13 s
after the partition. That is from the code and the timing: nodes do not log what they hold, or for whom.

The node was at fault, and 5d03b3d mends both halves. The allowance that came two minutes later would have hidden it.

## Checked again, at 0fc12c5

The same six scenarios and recorder, after the last fixes: once each, five at a time, on a busy machine (load 50 to 67 on 32 threads).
**The audit passed all six. The outside checker passed three, and failed three**, on findings 6 and 8.

| Scenario | Our payments saved | Forgeries refused | The load's slowest wait | Outside checker |
|---|---|---|---|---|
| Mending among liars | 6,614 | 761 | 1.5 s | Kept |
| Round trip | 7,089 | 585 | 8.1 s | Kept |
| Flood | 4,582 | 394 | 41.9 s | Kept. Ours waited up to 45.8 s. Every refusal of a valid payment said "overloaded". |
| Cut, then killed | 4,911 | 499 | 4.2 s | **5 accepted and lost**, with the pair that was cut off and killed. None with the old set, or with a lone node. |
| Fast list | 7,497 | 1,220 | 9.3 s | **3 accepted and lost**, when the whole set was killed. |
| Stall and crash | 3,138 | 337 | 31.9 s | **37 accepted and lost**, when the whole set was killed; and finding 8. |

Again there was no fork, honest double vote, wrong balance, false proof, stale answer from a node that had come back, or accepted forgery.
A wallet that does not resend pays dearly for finding 6: the busy account found its four lost payments one at a time, 20 s or more apart,
and 99 of its payments waited over 60 s, the slowest 107 s. A log of accepted transactions on disk would cure every case seen.

8. **Not mended: two nodes starved of bandwidth took each other for the tip**, in a stall, for about two seconds. They were two blocks
   behind, and answered from a state 11 s old, naming its height. One gave an empty `tx_search` for a saved payment, twice.
   An error there would make wallets give up in every stall.

Tests changed since the table above:

| Change | As strict? |
|---|---|
| `TestWhatANodeAcceptedOutlivesIt`: a flush of 100 ms in place of 200, and slower blocks | Yes. With the wait for a peer taken out of the node, its original half fails three times in three. It also gained a half. |
| Ports are reserved; the clients' test network admits one transaction at a time; renamed fields | Yes. No assertion changed. |
| The expired delivery, within one block; the absent proposer, forgiven one late vote; two holders to say that there is no room | Yes. The first asserts the same, and the others follow changes in the product. |
| The demo with shared keys also has a stock node | Stricter. |

## What was done about the open findings

**Finding 6.** A node now appends each client's transaction to `data/pending-txs` before it answers: one write, with a sync each second
in the background. The file is rewritten without what has left the pool once that is half of it. It replaces the file that was written
only at a stop. A sync for each payment would also cover a power cut on every holder at once, but puts the disk in each client's wait, and was not tried.
Peers do not log what they confirm, which would multiply the writes: so the node that said yes must come back with its disk.

**The rest of finding 2.** A repeat was known by the words of its error. Now it is any failure without events, which is one in the ante
handler, of a transaction whose sequence has been used. If the sequence is still unused, it was never saved, and is reported as failed.

**Finding 8 stays**, and node.md states it. From inside, it looks the same as any stall, in which an error would make wallets give up.

The three scenarios that had failed were recorded again with the log, once each, on a busy machine. **None lost an accepted payment**, where they had
lost 5, 3 and 37, and the slowest wait in "Stall and crash" fell from 107 s to 27 s. That one still fails the outside checker, on finding 8:
five empty searches within 3 s, for payments saved up to 13 s before. What the log costs at 1,500 a second was not measured.

## Checked a third time, at 315f91e

By someone who wrote neither the code nor the recorder. The same six scenarios, once each, three at a time, on a busy machine
(load up to 74 on 32 threads). **Four passed both checks. The audit failed "Flood", and the outside checker failed "Stall and crash".**

| Scenario | Our payments saved | Slowest wait: the load's, ours | Audit | Outside checker |
|---|---|---|---|---|
| Mending among liars | 7,376 | 1.6 s, 21.5 s | Passed | Kept |
| Round trip | 7,540 | 5.4 s, 7.3 s | Passed | Kept |
| Cut, then killed | 5,045 | 4.0 s, 8.4 s | Passed | Kept |
| Fast list | 7,214 | 10.8 s, 10.3 s | Passed | Kept |
| Flood | 5,376 | 51.0 s, 58.1 s | **Failed 4.3** | Kept |
| Stall and crash | 4,342 | 28.0 s, 50.3 s | Passed | **1 accepted and lost**; 3 empty searches (finding 8) |

There was no fork, honest double vote, wrong balance, false proof or accepted forgery.

- **Finding 7 can break a promise, and is not mended.** The stall of 14 s and the backlog behind the flood together outlasted 4.3's window
  of 60 s. Nothing was lost. At 0fc12c5 the run passed, with a slowest wait of 41.9 s. One run cannot say whether the log, the busy
  machine or chance made the difference, and it was not run again.
- **Finding 6 is narrowed, not closed.** Accepted payments lost fell from 45 to 1. An old node accepted that one in the instant before the whole old
  set was killed for good, during the stall at L+1. No log helps a node that never returns, as throughput.md says. Sent again, it was saved.

| Change to a test or check | As strict? |
|---|---|
| f0335b3: pruning, closed provider channels, sources of votes, headers, watchers, the load's resending | Yes, by reading. Each is stricter than before it, or the same in large runs. One node that ends behind still extends the pruning allowance to all. |
| 96e908f: the clients' test network waits for every node's second block | Yes. No assertion changed. |
| 71d8ab3: the repeater repeats two payments | Stricter. With the node's check taken out, the old assertion fails; with it narrowed to sequence errors, the new one does. |
| 09adbe7 and 623c542 | They only add tests. With the write to the log taken out, the new network test fails. |

Findings 6, 7 and 8 have [since been mended](accepted-and-fair.md).
