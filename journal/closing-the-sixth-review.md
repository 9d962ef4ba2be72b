# Closing what the sixth review left

[The sixth review](internal-review-6.md#what-is-left) left six weaknesses, and [the race detector](both-kinds-checked.md#the-race-detector) one race. Four of the weaknesses had only been
seen by reading. All six turned out to be real: each test named here failed before its fix.

## Block sync got past the hold

Block sync commits a block once it has a second that carries its commit, and checks nothing else of that second. During [the hold](the-last-block.md) the precommits for L, the old set's last block, are
public. So a stranger could make up an L+1, and CometBFT's own block sync then committed L (`TestBlockSyncCommitsASetsLastBlockOnlyOnceTheNextSetHasIt`).

| Option, on paper | Against it |
|---|---|
| Tell block sync only of heights that are proven | It takes the limit for the tip and finishes, at every change of validators that outruns the proofs. |
| Keep back a block whose header changes the set | On a real chain some power changes in most blocks. And L is itself needed to commit L−1, which is what tells that L is a last block. |
| Wait inside the commit of L−1 | The node may be the one whose vote, or whose relaying, the hold is waiting for. |
| **Keep back each block above what is proven, until the state shows that the one before is no last block** | Built (`catchup/ceiling.go`). Beyond its proofs a node is fed one block at a time, and each waits up to 2 ms. |

At a last block the node asks for the nearest proof, a commit by the next set. If none comes, it leaves block sync as it always did, and consensus holds the block.
A kept block counts as unanswered, so a peer whose blocks are all kept for 15 s is disconnected by CometBFT. That costs time, and has not been seen.

## An endless snapshot among strangers

A false snapshot shows only at its end. The review's fix bounded a stranger's turn only while a listed peer waited. Giving every stranger that same minute would have punished the usual case:
honest peers have snapshots of different heights, and each would have cut the others short, over and over. So a turn lasts as long as the shortest rival snapshot would take: 10 s for each of its chunks, or
twice its chunks, plus a minute. Honest snapshots never end each other's turns (`TestHonestStrangersSnapshotsDoNotCutEachOtherShort`). A stranger can offer a tiny rival, so turns double each time that they have gone round
(`TestEndlessSnapshotsDoNotKeepAJoinerFromAnUnlistedPeersTrueOne`).

Two simpler rules failed on paper. Doubling with each attempt lets a crowd of identities double it before the honest peer's first turn. And striking every holder of a snapshot whose turn ran out lets a stranger
spend an honest peer's turns, by offering that peer's snapshot too.

No download may take more of the disk than it leaves free, since a true snapshot needs that much again to be imported (`TestASnapshotMayNotFillTheDisk`). What a failed one took is given back at once.

## The flood of forged votes

The review thought that closing this meant replacing CometBFT's consensus reactor. It needs only a screen in front of it (`node/internal/screen`), which judges an unlisted peer's votes, proposals and block parts
on that peer's own goroutine. Before, all 300 forgeries of `TestAStrangersForgeriesDoNotReachConsensus` were in the sentry's consensus log, and now none is.

The first draft dropped a forger. But a new connection costs the node a handshake and a line of log, which is more than the forgery did, and a rule that drops can one day drop an honest peer. Now a forger's votes
are ignored for the rest of that second. Verifying alone would not have been enough either, since true votes and parts can be replayed without end. Those that consensus already has are discarded unverified.

Listed peers pay for one look-up. An unlisted peer's vote is verified twice if it is the first copy to come, and not at all otherwise. The flood is among the kept attacks again, as `vote-flood`.

## A dialled stranger without a guard

It made a sentry's validator give up on the roll call. Now a peer without a guard counts only if it is a persistent peer, or if the node has dialled it and none of its peers has a guard
(`TestADialledStrangerWithoutAGuardDoesNotPutAnEndToTheRollCall`). The price: if guarded nodes are split into groups that only *unlisted* stock nodes join, and none has a quorum, a stalled set waits for an operator
to list such a node, or to override the guard.

## The archive

**The index.** The second of two transactions and the third of three have the same Merkle path, and no header says how many a block has. A false index could also put one transaction in another's place in the store.
Filing by hash would have mended only that. Each transaction now comes with *landmarks*: for each full subtree that its path passes before it first turns left, the proof of that subtree's first transaction. That fixes
the index. At least half of a block's transactions need none. `TestATransactionIsProvenAtItsOwnIndexAndNoOther` tries every index and total for blocks of up to 19.

**Responses.** Each request earns one, however late, and a peer that sends another is dropped before it is decoded (`TestAPeerMaySendOneLargeResponseForEachRequest`).

## The race in stock IAVL

A block writes to tree nodes that it shares with committed versions, and a fast node's mempool and queries read those without CometBFT's lock. On stock IAVL each single read now takes a lock that executing and committing a block hold
(`fast/iavl.go`). A lock for a whole check or query would have let a client hold up a block. On the chunked store there is neither lock nor wrapper.

`TestTheChainChangesHands` has a case with a fast node on stock IAVL. With the chain's daemon built with `-race`, it gave 27 reports before, all of this race, and none after.

Queries that come straight by gRPC still read IAVL unlocked, as on a stock node.

## Left as it was

A standard node's query keeps its place in the admission queue for its whole run. Letting go sooner would gain nothing: the query holds CometBFT's one lock on the application for as long, and a check needs that lock.

## Rehearsals

`strangers.toml` was run once on standard nodes, with `vote-flood` among its 39 attacks, and passed. Its 32 cores were shared with other work, at a load of 44 to 118.

| | |
|---|---|
| Forged votes delivered by the flood | 20 million |
| The largest log of a sentry, under all 39 attacks | 4.4 MB. It was 270 MB after 2.4 million such votes. |
| Between blocks, before and under attack | 1.14 s, 1.27 s |
| Slowest payment across the switch | 7.6 s |
| Slowest payment when the whole new set was killed for 3 s | 11.6 s |

In another run, an old validator was down across the handoff at height 78. It went from height 56 to 231 in one block sync, and was at the tip 9.5 s after its start.
Fast nodes have not been run under the flood, and the snapshots' turns and the made-up block have tests but no attack in the rehearsal.
