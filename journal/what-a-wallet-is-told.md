# What a wallet is told

**Problem.** [Our answers](a-third-holds-it.md) were right for our own load, which sends the same bytes again whatever it hears. An internal review tried wallets that know
nothing of us. They take any error for a failure, take a yes for a promise, and sign again after a refusal.

- In `orphans.toml`, 21 payments got a yes and vanished (24 when we ran it). Their holders had them in memory, and were killed.
- One got code 32 and took effect.
- In `rough.toml`, CosmJS threw on 17 of 1,233 payments that were saved. A node that was cut off erred after 3 s and kept the transaction, and a poll got `catching up`.
- One honest node with a higher gas price failed 31 of 60 broadcasts at 5 s blocks: its doubt meant waiting for the block, and we waited 3 s.
- Any stranger could forge a receipt.

## The yes

| Option | Against it |
|---|---|
| Only with the block | No receipts and no log, and nothing to forge. But a client that waits for each answer gets one transaction a block. And in a stall every payment holds a connection, so later ones cannot reach any mempool. |
| Receipts that validators sign | Remote signers sign only votes. And a signature cannot be translated at each hop, so each validator would sign for each entry node, many times a second. Reasoned, not run. |
| Validators certify the peers that speak for them | It tells everyone which sentry is whose. Reasoned, not run. |
| **Receipts as before, but believed only from peers that `config.toml` lists, and given only for what is synced. Otherwise the block.** | A listed peer can still lie. Where none leads to a third of the power, it is the first option. |

The last needs no new message. A connection proves its peer's id, and each hop passes on only what its own listed peers said. Since every node now logs all that it
holds, three things went: eras, which said what a new validator must log; saving the mempool at a stop; and the rule that one holder be another node.

One case matters at a real switch. An old node whose operator has listed no new one cannot hear of the new set's third, so from arming its answers come with the block.

We ran the first and the last on 3 + 4 validators at 300 payments a second, with a stall of 10 s at L. The first was the same build with `isSafe` always false.
These are single runs on a machine that had much other work.

| Yes | Load average | To yes, p50 / p99 | Slowest payment | L to L+1 |
|---|---|---|---|---|
| With the block | about 110 | 854 ms / 13.9 s | 15.8 s | 14.2 s |
| On receipts | about 75 | 76 ms / 0.34 s | 14.9 s | 13.9 s |
| On receipts, an earlier run | about 250 | 268 ms / 0.94 s | 44.6 s | 27.4 s |

So a client that waits for each answer gets about 13 transactions a second where it would get one, and Hermes's 10 s timeout outlasts a stall. The slowest waits do not tell
the two apart at this rate. In the third run the machine was so starved that one block took 14 s to execute, and a run at 600 a second collapsed likewise.
What logging every transaction costs a validator at 1,500 a second was not measured.

In `orphans.toml` the old node lost 24 of 1,773 payments of wallets that never resend, and the new one none of 1,720. Three of those got an error and were saved.

## No, and not yet

An error for a transaction that is kept is the worst answer, so there are now only two moments for one: before it is kept, or after a minute. That is as long as CosmJS
waits for a block, so a wallet on a stock node would have thrown by then too. A node that cannot hold more connections refuses first.

A sequence that is ahead is called wrong only once a block has come 2 s later. That closes finding 23 of [the fourth review](internal-review-4.md), where the smaller side of a
split refused payments whose predecessors the larger side had accepted. At first any such block would do. Another internal review then caught a node counting the old blocks that it fetched as a partition healed.

**The code 32 that took effect was the gateway's, as far as we can tell.** We did not see it again, but no node gives a code to what it keeps. The gateway sent a broadcast to a second node when
the first failed, and passed on that one's refusal while the first one's copy lived. It now gives status 503 for such a refusal. The load names its node and so is never retried: only the gateway's own test shows this, and `orphans.toml` fails on the old node by 6.6 alone.

## The poll

An empty search from a node that is cut off may deny a saved payment (check 1.7), and an error makes CosmJS throw. We had asked the validators who else was waiting, over a channel
of its own, to tell a stall from a partition. But there is a third answer, which is none yet. The search is now held until the node is sure, and that channel is gone.

## What CosmJS saw

`compare-wallets.sh` on `rough.toml`, with four wallets on each node and on the gateway. [Interop](../lab/interop/README.md#wallets-that-use-one-node) says what "stock" is. One run each, on the same busy machine.

| Nodes | Saved | Threw, and was saved | Threw, and was not | The audit |
|---|---|---|---|---|
| Stock handlers | 2,943 | 8 | 54 | Failed 1.7, as it should: they answer from an old disk |
| Fast | 4,367 | 8 | 1,219 | Passed |
| Standard | 2,603 | 8 | 749 | Failed 3.8, 4.1 and 4.3, with waits of 87 s. The load then overlapped an account's requests, which a stock mempool refuses. |
| Fast, an earlier build, load average 300 | 3,079 | 39 | 1,399 | Failed: the chain stalled for 48 s |

In the first three the eight are the same: the wallets of the two nodes that are killed for their rollback lost their connection.
Ours throw far more often on payments that are never saved. We did not sort those by cause. A node that is behind refuses, where a stock one answers from its old state, and in the fast run one was behind for minutes.

The earlier build's 39 showed a defect. For 18 of them the poll came after the mempool had let go of the payment and before the starved index had its block, and was told that it might be pruned.
Such a search is now held too. Eight more were the killed nodes', and 13 were on nodes that got no block, or stayed behind, for over a minute.

## What is left

- A search for a hash that a pruning node has never seen is still an error, where a stock node finds nothing. Check 1.7 demands it.
- One listed node with a higher gas price makes every cheaper payment wait for its block, everywhere. We weighed having it hold back its receipts instead of doubting. But then one
  underpriced transaction would slow all the clients of a cheap node.
- A stall of over a minute ends in an error for a payment that may be saved, as on a stock node.
