# A sixth review: both kinds of node, attacked as a stranger

An internal review, by someone who had written none of the code. It took [the table of peers' messages](../node/messages.md) as a list of claims,
read the code behind each row, and looked for what [the rehearsal's attacks](../lab/rehearsal/stranger/README.md) had missed. The reviewer also wrote the fixes, and nobody else has reviewed those.

No way was found to crash a node, to make a key sign twice, or to have a false state accepted. What broke was the last part of the rule: a stranger could get in an honest peer's way.

## What broke

Each test failed before its fix. It shows the mechanism; the harm in bold is reasoned from that. Most run the real reactor in one process, with a stand-in for the connection; only 2, 4 and 5 were seen over real connections. The most severe come first.

| | Node | What a stranger could do | The fix | Test |
|---|---|---|---|---|
| 1 | Both | **Keep a node joining for as long as it liked.** A false snapshot shows only at its end. Listed peers had every other attempt, but an attempt could last for 100,000 chunks, one a minute. | While a listed peer offers a snapshot or a checkpoint, a download from strangers gets one minute, and twice as long on each later turn. | `TestAStrangerCannotKeepAJoinerFromAListedPeerWithAnEndlessSnapshot` |
| 2 | Both | **Become a listed peer.** `join` without `--peers` wrote ten of the RPC server's peers into `persistent_peers`. Whoever was connected to that server was then believed about snapshot extensions, receipts and pruning. | They become `seeds`. Only the server's own node is listed. | `TestJoinDoesNotListWhoeverIsConnectedToTheRPCServer` |
| 3 | Standard | **Stop an honest unlisted peer's votes,** as between two sentries that met by peer exchange. Strangers slow the queue that it shares with them, its inbox fills, and the node then stopped reading the whole connection. | Only a listed peer is made to wait. Another's surplus is dropped. | `TestAnUnlistedPeersVotesAndHeartbeatsDoNotWaitForItsTransactions` |
| 4 | Fast | **Cut a fast node off from its stock and standard peers.** By default it takes transactions of 4 MB, and they hang up at 1 MB. It sent the transaction again on each new connection, and if no fast validator proposed it, no fee was paid. | Nothing over 1 MB is sent to CometBFT's own mempool. | `TestAStrangersLargeTransactionDoesNotPartANodeFromAStockPeer` |
| 5 | Fast | Nothing: it needs no stranger. **A validator behind one sentry stuck at a height** for over a minute, until it restarted itself. See below. | A repeated offer of a block part is asked for again. | `TestAPartThatCameTooEarlyIsAskedForAgain` |
| 6 | Both | **Have a node that is behind say that it is caught up.** Anyone can pass on one true block. All who had done so shared two requests for proof a second, so 24 of them kept a listed peer waiting for 12 s, where the node waits for 3 s. | Listed peers take their turns apart. | `TestStrangersWhoHaveOnceDeliveredDoNotKeepAListedPeerFromBeingAsked` |
| 7, 8 | Each | **Use up memory,** by filling an inbox of 2 MB and coming back as another. Each inbox was kept until its turn came, for a check (standard) or a penalty (fast), and as few as 5 or 20 turns come in a second. | A stranger that leaves loses its place and its inbox. | `TestAStrangerThatLeavesTakesItsInboxAlong`, `TestAStrangerThatLeavesDoesNotWaitForItsPenalty` |
| 9 | Both | **Make a joiner lose a listed peer's chunks,** by filling their queue with ones that nobody had asked for. The peer was never asked again in that attempt. | Only the answer to an open request is queued. | `TestChunksThatNobodyAskedForTakeNoPlaceFromThoseThatWere` |
| 10 | Standard | **Take the application's lock without limit,** with forged heartbeats. They were checked at once, outside the strangers' share. | They take their turn, from an inbox of their own. | `TestAStrangersHeartbeatWaitsItsTurn` |
| 11 | Standard | The same, by replaying any of the last 100,000 transactions that CometBFT's cache had forgotten. | One that has failed since it was admitted counts as new. | `TestAReplayWaitsItsTurnOnceItHasFailed` |

Finding 5 came from a rehearsal, and not from reading. The new validator logged a commit for block 52, and then nothing. CometBFT drops a part that comes before the commit that names it,
and has the peer send it again. A fast peer offers it again instead, and within 400 ms of the first offer the node took that for a duplicate. With a second peer the part would have come anyway.
The cause was worked out from the log and the code; the node had restarted before its state could be read. The run passed all the same, with its handoff at height 124 instead of about 70.

## Rehearsals

The attacks `replayed-payments` and `abandoned-inboxes` are new. They ran beside `forged-heartbeats` and `false-height`, from four strangers, against two old and two new validators behind a sentry each,
at 20 transactions a second, on a busy machine. All these runs had fixes 3, 4, 6, 7, 8, 10 and 11, so they show that the attacks arrive and are withstood, and not what they did before.

| Node | Verdict | Between blocks, before and under attack | Slowest payment across the switch |
|---|---|---|---|
| Standard | Passed | 1.20 s, 1.14 s | 1.85 s |
| Fast, before fix 5 | Passed, late | 1.22 s, 1.17 s | 1.58 s |
| Fast, with every fix | Passed | 1.17 s, 1.17 s | 1.62 s |
| Standard, under a flood of forged votes alone | Passed | 1.16 s, 1.28 s | 4.06 s |

## What is left

All of this but the limit of 1 MB [has since been mended](closing-the-sixth-review.md).

- **A flood of forged votes is withstood no better than by CometBFT,** which queues, logs and verifies each, and drops nobody for it. Four strangers sent 2.4 million in about 80 s (the attack is in 82f6906).
  The slowest block took 2.5 s, and **each old sentry wrote 270 MB of log**. It did not reach the validators behind them. Dropping the forger would only move it on to proposals and block parts, which
  an honest peer can also send in vain. To close it, all three must be verified before CometBFT's queue, and a standard node would no longer run CometBFT's own consensus reactor. That was not built. A sentry's log needs rotating.
- A joiner to which no listed peer offers any state can still be held by an endless snapshot. Within its turn, a stranger can also fill the joiner's disk as fast as it can send.
- A transaction of over 1 MB now reaches only fast nodes from a fast node, even where the others would take it.

These were seen by reading, and not tried:

- A node that is in block sync during the hold at the last block can be given that block, with a commit made of the precommits that its peers pass on. It then commits it, as a stock node would.
- A stranger that a sentry has dialled, and that runs no guard, makes the validator behind it go by its peers' heights in a stall. The table says so, but peer exchange makes it easy to be dialled.
- The archive takes a transaction's index from its Merkle proof, and two indexes can share a path. A peer could file a true packet under another index of the same block.
- Once the archive has asked a peer anything, that peer may send it responses of 24 MB at any time. They are decoded, and dropped.

## What held

By reading: forged, altered and replayed receipts and votes at the hold; forged, replayed and padded calls and sightings of the signing guard, none of which an honest node passes on and is dropped for;
malformed keys, times and proofs in the archive's answers, which are handled outside CometBFT's recovery from panics; commits offered as proof of height; the swarm's statuses, manifests and headers.

## What was not looked at

The chunk and changeset decoders of the store, the heartbeat's handler in the module, the fast node's index and its log, the RPC beyond one reading, gRPC and REST, remote signers, and seeds.
Findings 1, 4, 6 and 9 have tests, but no attack in the rehearsal. No run here had more than four strangers.
