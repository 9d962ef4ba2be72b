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

## No, and not yet

An error for a transaction that is kept is the worst answer, so there are now only two moments for one: before it is kept, or after a minute. That is as long as CosmJS
waits for a block, so a wallet on a stock node would have thrown by then too. A node that cannot hold more connections refuses first.

A sequence that is ahead is called wrong only once a block has come 2 s later. That closes finding 23 of [the fourth review](independent-review-4.md), where the smaller side of a
split refused payments whose predecessors the larger side had accepted.

**The code 32 was not a node's.** No node gives a code to what it keeps. The gateway sent a broadcast to a second node when the first died, and passed on what that one said of the first one's copy.
It now gives status 503 for such a refusal. The load names its node and so is never retried: only the gateway's own test shows this, and `orphans.toml` fails on the old node by 6.6 alone.

## The poll

An empty search from a node that is cut off may deny a saved payment (check 1.7), and an error makes CosmJS throw. We had asked the validators who else was waiting, over a channel
of its own, to tell a stall from a partition. But there is a third answer, which is none yet. The search is now held until the node is sure, and that channel is gone.

## What is left

- A search for a hash that a pruning node has never seen is still an error, where a stock node finds nothing. Check 1.7 demands it.
- One listed node with a higher gas price makes every cheaper payment wait for its block, everywhere. We weighed having it hold back its receipts instead of doubting. But then one
  underpriced transaction would slow all the clients of a cheap node.
- A stall of over a minute ends in an error for a payment that may be saved, as on a stock node.
