# Joining: stock snapshots, in another order

This is now the way only for nodes on stock IAVL, and for peers that have nothing else. [The swarm](swarm.md) is the other.

**Problem.** A new validator must get state from peers that may lie, prune or stall, and may itself be killed
at any moment. The plan was CometBFT's state sync as it is. Reading it (v0.38.27, store v1.1.2) gave this list:

| Trap | Stock behaviour (read, not run) |
|---|---|
| A false snapshot | It is imported first and compared last. The sync then ends for good, with the false state in the database. |
| A false inner key | No hash covers it, so the app hash is right and keys vanish (measured in the research on state). |
| A snapshot pruned mid-fetch | "Missing" is not acted on; the syncer waits out a fixed two minutes. |
| A crash before the first block is stored | The marker that allows an empty block store is cleared at start, and the next start panics. |
| The commit at the snapshot's height | Checked up to a quorum; consensus then checks every signature, and panics at a bad one. |

**Options.** (1) Wrap the application's snapshot calls and restart on each failure: it leaves the two-minute
wait, and forgets at each restart who lied. (2) Speak the same protocol from a small client of our own, before the
node is built. We took 2. The snapshots, the serving side, the light client and the importer are all stock, so
this is still the stock baseline for speed, with two differences: there is no 5 s of discovery, and download and
import no longer overlap.

The verifier rebuilds the app hash from the stream without writing, and derives each inner key. For the demo's
20 MB (18.9 MB of chunks), on a busy machine, two runs: fetch 1.31 and 0.33 s, verify 0.57 and 0.56 s, import
3.79 and 2.19 s. A test serves a snapshot with the right app hash and one false inner key; it is refused.

## What failed: fetching snapshots for ever

The first test of a node behind a pruning peer (30 blocks kept, about 14 blocks a second) never ended. The node
imported a snapshot in 0.2 s; block sync then waits a fixed 3 s before its first request; by then the next block
was pruned. It went round more than a dozen times. We had assumed that the SDK's rule, keep blocks back to the
oldest snapshot, was enough. It is only if import is faster than snapshots age, which is false for any large state.

Longer retention would only move the limit. So a node now **holds blocks for its peers**: for one that asked for a
chunk, or reports a height that we can still serve. The first version forgot a peer when it disconnected, and a
node that restarted was stranded again (the test took 82 s and three downloads, at a load average over 200). A need
now lasts 15 s without news (37 s, at about 100). It is only a peer's word, so pruning resumes after `hold-blocks`.

## One false block cost half a minute

With a lying peer, a rehearsal's quorum was ready after 40 s and not 12. Block sync asks two peers for each block
and throws the second copy away. When the first peer is dropped, its copies go too, and the node waits 30 s for
a second copy that has already come. We note who answered, and tell block sync to ask again. A node about 60 blocks
behind, with one liar among four peers, on a busy machine: 26, 46 and 46 s before; 5.6 to 6.6 s in five runs after.
Block sync still bans, for a minute, the honest peer that sent the block after the false one.

## Not solved

- Snapshots themselves are not held. A download slower than `snapshot-interval` × `snapshot-keep-recent` starts over.
- A liar can make a node download one false snapshot before it is ranked behind the others. Only
  `max_snapshot_chunks` bounds its size. Chunks that verify alone will end both.
- From reading the SDK's pruning manager, not measured: it prunes only up to an unbroken run of snapshot heights
  from 0, so a node that joined by snapshot never prunes old IAVL versions.
