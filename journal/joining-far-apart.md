# Joining from far away

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

**Problem.** With validators 100 ms apart and 1,500 to 3,000 transactions a second, a quorum of 28 new nodes was ready after 130 s, and two that
were killed for 45 s took 134 s to come back. At 30 GB some nodes were ready after 11 minutes, not 5: they had given up their checkpoint, and fetched
450 MB of small chunks at 2.3 MB/s. Everything had been tuned on loopback, where a round trip is free.

## Where the round trips were

We counted them by reading, and then looked at the phases in the logs of a small rehearsal.

| Step | Before | Now |
|---|---|---|
| A piece of 128 chunks | One request each, six at once, and one at a time to a validator. A piece of accounts is about 230 kB, which at 100 ms is just the 2.3 MB/s that we saw. | A request is for about 4 MB, up to eight pieces, to judge by those so far. |
| Changesets | 16 to a request, the next only when those were applied. The 4 s that a peer got included the node's own work. | One answer of up to 256 streams in while they are applied. A peer is timed only while it is waited for. |
| The end of a round of replaying | The node hung up on headers and changesets that it had not asked for, and so dialled again. | It says how many it wants. |
| The light client | Two round trips for each block, from each server in turn: about a dozen to vouch for the state. | All at once, so two. It connects while the node waits for peers. |
| The archive's packets | A page of 256 at a time, asked of one neighbour after another, though most had just joined too. | Sixteen pages at once, and four requests open to a listed peer. A stranger still gets one. |
| The last blocks | Consensus fetches a commit, then offers of parts, then the parts, and only after executing them speaks of the next block. | [The feeder](../node/internal/catchup/feeder.go) fetches four blocks ahead. |

In the simulation (`go test ./node/internal/statesync/swarm/schedule -run Small -v`), 920 MB of small pieces at 100 ms took 95 s, and now 27. The links would allow 18.

## The changesets were probably not gone

A peer keeps a checkpoint, and the changesets after it, for as long as it is asked. So we looked for another way to the same log line, and found one.
In a large rehearsal a joiner has one old neighbour, and some of those leave. The rest of its neighbours are joiners, which have changesets but **no headers** until they follow the
chain and have filled their archive. After 5 s without headers the node concluded that nobody had what followed its state, and turned to a newer checkpoint.
A test now brings that about. We no longer have the logs of the run itself, so we cannot say that it was the only cause.

- Headers now come from the light client's servers when no peer gives them. They are checked by their hashes as before.
- A node waits 30 s, not 5, while a listed peer is after the same changesets.
- Every node keeps 30 minutes of changesets, up to 2 GB, whatever it prunes. A lease does not outlive a restart, and a node that was down has asked for none.

Not built: fetching changesets during the download, and passing them on. They cannot be checked until then, so an honest relay would be taken for a liar.

## A restart

Executing gains on a busy chain only by what is left of each second. Changesets are ten times as fast, but a node turned to them only when 500 blocks behind, after 30 s
of trying, and by restarting, which replays the store's log a second time. It now decides as it starts, while the store opens. The price is the blocks that it had and
their index, so a node that keeps history never does it.

We first measured what it had missed in blocks. In one run the chain slowed, its blocks grew, and 29,000 transactions counted as too few. It now goes by time.

A node in block sync that loses ground for 30 s also turns to changesets now. That would have rescued [the one that crawled](failed-rehearsals.md), if it kept no history. **Why it crawled is still unknown.**

### Nothing is given up on a peer's word

At first a node condemned its databases as soon as a listed peer said that it had changesets, and then joined like any node without a state. [A review](internal-review-7.md) saw that a liar could leave it with
nothing. A test with a peer that withholds changesets and chunks bore that out. A running node that was far behind did the same on still less: that any peer at all was on the chunked store.

| Option | Why, or why not |
|---|---|
| Ask for one verified changeset first | The liar gives one. |
| Fetch them all into a file, and then apply them | A changeset can be checked only by applying it, and the fetch would no longer overlap the replay. |
| Set the databases aside, and bring them back on failure | A node that is joining may give up its store for a checkpoint, and then they are of no use. |
| **Move only the store, and take it back on failure** | Chosen. The store keeps every version until the application is opened, and could already roll back. When all goes well it costs one small file more. |

The node notes its store's version in `data/skipping-from`, and applies changesets, never a checkpoint or a snapshot. Only when the light client has vouched for the result, and any snapshot extensions
are in, does it set the other databases aside. After two failed attempts, or at the next start if it was killed, it rolls the store back and goes on by block sync. A running node restarts into the same code.

In one run each of the outside review's `skipping.toml` on fast nodes, the slowest node was back at the tip in 4.73 s before and 4.85 s after. The stall that the scenario brings about, of which 8 s are
without a quorum, lasted 16.81 s before and 18.08 s after. `peak.toml` has not been run again.

What this costs, and what is left:

- A node that is killed while it skips begins again from where it first was.
- A running node that was far behind used to take a checkpoint if the changesets were gone. It now executes blocks for as long as peers have them.
- A liar can still waste time: ten seconds by giving nothing, a minute if another listed peer is behind too, and more by giving true changesets slowly.
- Swapping the databases at the end is several writes. A node that is killed among them has a verified state near the tip and no blocks, and needs a peer in order to join on it.
- A node whose listed peers say that they have pruned its next block, while none says that it has it, still gives up its blocks. Nobody can prove that a block is not to be had.

## Yielding

A validator cut its upload only once a block was 3 s late. It now halves what it spends on chunks, down to a quarter, once two blocks in a row take a fifth longer than they
did for nine tenths of the time before it served. So bursts and one absent proposer do not count. Blocks that stay slow at a quarter become what is usual, or a chain that was slow for another reason would
starve its joiners. Changesets do not yield. **The rule has unit tests, but we have not measured what it gains.**

## The runs

`peak.toml` cut down to 4 old and 7 new validators, 800 MB and 600 transactions a second, on one machine of 32 threads that others were using. One run of each.
**The machine's load differed twelvefold, so these show the phases, and not a gain overall.**

| Code | Load average | Fetch | Replay | Blocks from then to ready | A quorum ready, and all | Back after 45 s |
|---|---|---|---|---|---|---|
| Old (1fe8df1) | About 16 | 14 s | 8.6 s | 7 to 18, of which 2 to 14 for the archive | 30.75, 41.75 s | 17.8 s, by block sync |
| All but the feeder | About 50 | 11.4 s | 3.5 to 5.0 s | 13 to 19, none for the archive | 37.5, 42.5 s | 16.3 s, by changesets |
| With the feeder | About 130 | 17 s | 5.1 to 5.8 s | 4 to 5 | 29.5, 29.75 s | **56.5 s**, by block sync: this is the run that counted in blocks |
| Going by time | About 200 | **48 s** | **28 s** | 5 or 6 | **92, 94 s** | 6.1 s, by changesets, once the load had eased |

The fetch here is bound by three or four validators' 20 MB/s. In the last run the machine slowed the chain to blocks of 3 s, and the fetch went at about the rate of validators
that yield all the way. Fetching and replaying also run at a low priority. We do not know which of the two cost more.

`peak.toml` itself, once, with each validator on a machine of four cores, at 5b46534 or just after: a quorum was ready after **70.75 s (the aim is 60; it was 130)** and all after 77.75.
The killed nodes were back in **22.8 s** (the aim is 30; it was 134). The fetch took about 40 s, the replay 20, and the last blocks 10. The joiners' cores were a quarter idle in the first half of the
fetch, half idle in the second, and a third idle in the replay, so reading the next changeset's chunks during this one should help. That is not built.

## Wrong guesses

- **That with the fetch, the replay and the archive mended, the rest was small.** On a busy machine the last few blocks then took longer than all three together.
- **That nine blocks in ten would take in the bursts.** A burst's blocks are long, and so few. In that run the second half of the fetch fell on one, and went at about the rate of validators that yield, though
  their uploads were a small part of their work. Blocks are now weighed by their length. That has not been run on those machines.
- **That more pieces to a request is always better.** The last eight went to one peer, and a test that crashes a node partway never got its chance. A request now takes at most a sixth of what is missing.
