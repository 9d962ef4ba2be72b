# The swarm

**Problem.** 180 nodes must each fetch about 16 GB in ten minutes, from 80 validators that are making blocks.

## Transport

CometBFT's connections were the obvious carrier: they exist, and the rehearsal's faults already apply to them.
`go test ./bench/transport -bench .` sends 2 MB messages over loopback. Three runs in turn, four threads, a busy machine:

| | One stream | CPU, both ends |
|---|---|---|
| CometBFT, with no rate limit or flush delay | 129, 130, 115 MB/s | 18.9, 19.0, 23.3 s/GB |
| HTTP | 1,374, 1,717, 1,673 MB/s | 1.4, 1.3, 1.3 s/GB |

CometBFT seals, writes and reads each 1 KB by itself. A node that takes 16 GB and passes as much on would spend 300 s of CPU on
that alone, and votes would queue in the same socket. Chunks are public and verify alone, so they need neither secrecy nor a
named sender. We took HTTP on a port of its own. It costs operators a firewall rule, and the rehearsal a second proxy for each peer.
Sharing CometBFT's port would mean proxying consensus through us, since its listener cannot be replaced.

## Who is asked for what

We expected to need a tracker, or to deal pieces out by node id, to keep 180 nodes with 8 joining neighbours each from all
drawing the same piece out of the validators. A local rule was enough: ask a validator only when no other neighbour has anything
to give, one piece at a time, at random. Each such piece makes work for 179 others, so the rule is seldom met.
Simulated (`go test ./node/swarm/schedule -v -full-size`), with 16 GB, nodes of 50 to 100 MB/s and validators of 40:

| Old, new | The last is done | The validators upload |
|---|---|---|
| 3, 8 | 321 s | 12.6%, or 1.0 copies |
| 80, 180 | 321 s | 1.0%, or 1.9 copies |

The slowest node's own link would take 320 s. The model has no latency, and news of pieces is up to 250 ms old.

The rule has a hole: a neighbour that claims every piece and drips them out is never "without anything to give". So a peer eight
times slower than the best does not count, and a validator is tried every five seconds to learn what the best is.

Rarest-first was not built: with these figures there was nothing left for it to win.

## Catching up

A changeset is checked against the next header's app hash. Asking the light client for each header costs three requests and a
quorum of signatures, times 600 blocks, times 180 nodes. So it verifies only the tip, and peers send the bare headers below, which
lead to it by their hashes. Checking only the last app hash would be faster still, but the node would then serve heights
that nobody had checked, and could not tell which peer had lied.

## Healing without a second copy

The store is no longer set aside. After damage anywhere in the data it is marked suspect, and becomes an import that keeps
whichever chunks verify. That happens only once a peer has shown a true manifest and the disk has room, so a node that
is alone loses nothing. A node that was merely left behind keeps its store, and applies changesets if any peer still has them.

## What went wrong

- The first test of a chain that moves on found a bug in the store, one run in forty: blocks applied faster than checkpoints
  were saved kept pointers into a checkpoint that was then pruned. Consensus is too slow ever to do that.
- A lease that had run out could be taken again at once, since a checkpoint is pruned only when the next is made. Now only a
  checkpoint that the store keeps for its own sake can be leased.
- The disk check first believed whichever peer answered first, so one liar could have made `join` exit. It now takes the median of most.
