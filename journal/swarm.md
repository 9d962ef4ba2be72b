# The swarm

**Problem.** 180 nodes must each fetch about 16 GB in ten minutes, from 80 validators that are making blocks.

## Transport

CometBFT's connections were the obvious carrier: they exist, and the rehearsal's faults already apply to them.
`go test ./bench/transport -bench .`, in commit 52c7aee, sends 2 MB messages over loopback. Three runs in turn, four threads, a busy machine:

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

## Figures

`bench-state join --gb 1.5 --accounts 500000`: 4.9 million leaves, 0.81 GB stored, four cores of a busy machine, three rounds in turn.
Stock is the SDK's own two commands, with no network, no start and no fast index. Ours is a real node, from an empty folder.

| Ours, to a state | To ready | Stock export + restore | Stock ÷ ours, to a state | To ready | Floor | Ours ÷ floor |
|---|---|---|---|---|---|---|
| 7.8 s | 9.0 s | 124 + 35 s | 20.6 | 17.7 | 0.6 s | 12 |
| 12.0 s | 16.0 s | 110 + 45 s | 12.9 | 9.6 | 1.0 s | 12 |
| 8.0 s | 12.1 s | 106 + 42 s | 18.5 | 12.2 | 0.6 s | 14 |

The floor hashes the compressed bytes once; we must unpack them, and hash every leaf and inner node. Over a second of ours is
start-up. Most of the step from a state to ready is CometBFT's block sync, which waits three seconds before its first request.

In rehearsals on separate machines, with 2 GB and 1,500 payments a second, one run each, validators then uploading up to 50 MB/s:

| Old, new | All ready | The old set uploaded | Slowest 1% before, and during |
|---|---|---|---|
| 7, 7 | 50 s | 17% | 3.4 s, 3.5 s |
| 60, 60 | 51 s | 4.6% | 3.0 s, 2.8 s |

**`state-race` on one machine misses two of its four limits.** On a quiet one of 32 threads, before and after the three changes
named first under "What went wrong". Other commits lie between the two, and there were too few runs to call it a gain.

| | Fetch + replay | Slowest payment | End |
|---|---|---|---|
| Before | 41 + 14 s | 26.5 s | Switched, and saved every payment. Stopped at 430 s, before the audit. |
| After | 58 + 15 s | 17.9 s | The same. |
| After | 50 + 17 s | 12.7 s | Passed the audit. |

In the last, a quorum was ready after 106 s and all after 114 (limit 90), and the slowest 1% went from 2.0 s to 7.0 s (limit 3.0).
The old set uploaded 15.5%, and no packet was refunded. The runs averaged 20 to 22 busy threads, and waits were longest
after joining had ended. So we think that the machine is short of CPU for eleven nodes at full rate, but have not shown it.
[Later we measured it](state-race.md).

## What went wrong

- The first `state-race` failed, on a machine that had other work too. Eight nodes fetched 2.2 GB each in 33 s, but left the
  validators so little that payments waited 20 s, and the set was ready only after about two minutes. Then the disk filled. Each joiner also spent
  a core scrubbing what it had just verified. Now it does not, its fetching runs at a low priority, and a validator uploads 20 MB/s.
- Asking for the tip made joining depend on clocks. With the old set's 30 s fast, the light client refused every header as
  from the future; a snapshot had always been old enough. It now goes by the chain's clock when that is ahead.
- A peer's need for blocks began at its peers' median height and outlived its joining, so a restored set held up pruning.
  It now begins at the verified tip, and ends when the peer reports a height.
- That mend opened another hole. The need went out with the next poll, and a replay of 12 ms ended before there was one. On a fast chain that
  pruned hard, a node then joined, found its next block gone and joined again, twelve times over. A replay now ends by telling every peer.
- The first test of a chain that moves on found a bug in the store, one run in forty: blocks applied faster than checkpoints
  were saved kept pointers into a checkpoint that was then pruned. Consensus is too slow ever to do that.
- A lease that had run out could be taken again at once, since a checkpoint is pruned only when the next is made. Now only a
  checkpoint that the store keeps for its own sake can be leased.
- The disk check first believed whichever peer answered first, so one liar could have made `join` exit. It now takes two that agree.
