# Evidence and packets from before a node joined

## Evidence, without a fork

A stock node that joined from a snapshot refuses a valid block whose evidence is older than the snapshot. After
a changeover every validator is such a node, so old keys could not be punished. CometBFT builds its evidence pool
inside `NewNode`, from concrete stores.

| Option | Verdict |
|---|---|
| Replace the evidence reactor and pool | The block executor keeps the original pool. |
| Assemble the node ourselves | Copies CometBFT's wiring, to be kept in step for ever. |
| Write the headers into its stores | 18 KB a block more, and the same dependence on its keys. |
| **Wrap its databases, and answer a missing row from the archive** | Chosen. Four key formats, held by tests on real nodes. |

**The cure had a danger of its own.** A node remembers which evidence has been committed only if it executed that
block. A stock joiner is safe because it can verify nothing old. Ours would have accepted a punished offence a
second time, in a block that older nodes refuse, and with most of the set joined late those nodes would halt. So
the archive carries each block's evidence, checked against `EvidenceHash`. Filling runs backwards, so by the time
an offence's header is there, so is every block that could have carried it.

**Evidence that arrives before the archive.** We expected block sync to retry until the header was there. It does,
but it also bans the peer for a minute: the test took 71 s. It would never have ended had the evidence been in the
very first block after the snapshot, since filling began only once that block was executed. Now filling starts
from the snapshot's own block hash, and block sync waits inside the evidence check. The harder test takes 4 s.

Consensus cannot wait there. It holds a lock that the consensus reactor needs, which stops each connection from
being read, and the archive's answers come on those connections. Holding the node out of consensus until the
archive is full would leave it behind its peers' pruning. So in that one case consensus stops. Such a node has
not yet claimed to be ready. We left it to the ordinary remedy for falling behind, which does nothing on a chain
that has stalled; now the node restarts once the archive is filled in ([code-review.md](code-review.md)).

## An acknowledgement's commitment does not cover its packet

The design said that events are checked against their commitments. For a send that is enough. An acknowledgement's
commitment is the hash of the reply alone, but a relayer needs the packet too, and the packet's commitment is on
the other chain. A liar could pair a true reply with a false packet, and the relayer's whole batch would fail.

| Option | Verdict |
|---|---|
| Believe several peers that agree | Peers cost nothing to make. |
| Have the application commit to each packet received | A consensus change, and a write for every packet. |
| **Keep the delivering transaction, with proofs that it is in the block and succeeded** | Chosen. |

Both proofs are needed, because anyone can put a failing delivery of a forged packet into a block. It also lets
`tx_search` return the real transaction and hash. The price is the size of relayers' transactions, for the whole
window, since only the other chain knows when an acknowledgement has arrived. That is not measured at full load;
at 37 packets received a second and a guessed 1 KB each, 21 days would be 67 GB. It is the first thing to revisit.

## When is it complete?

The joiner lists the commitments in its own state and asks for each by name, so a peer cannot hide one by leaving
it out of a list. But state keeps acknowledgements' commitments for ever, with no height, and nobody has the events
of old ones. Insisting on all of them would mean that no node of an old chain is ever ready. Taking a peer's word
that one is gone would let a liar make a node ready without it. So a node gives an event up only after five minutes
in which peers answered and none had anything that it lacked.

## What Hermes asks at old heights

Read in its source. `commit` and `validators` for the heights that it probes and their successors; `header`;
`tx_search` for each sequence; and if that is empty, `block_search` and then `block_results`. It replaces an event's
height with the one that it queried at, so proofs are always recent and no old state is needed. It never asks for
`block`. `block_results` is answered only for the rare pruned block that sent a packet outside a transaction.
Anywhere else a partial answer would read as a block in which nothing happened.

Our own relayers name no port in their queries, which the first key layout needed. The port is now last in the key.

## Does it bite?

`TestLateLinksNeedTheArchive`, with no courier on the links, the old set gone, and `bisect` relayers more than 400
blocks behind. With the archive both links followed and 191 of 191 packets arrived. Without it the clients stayed
at heights 147 and 150, with L at 292.
