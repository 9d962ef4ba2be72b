# A height counts once it is proven

## The problem

Four anonymous peers claimed a height of a million. A validator took the median of its peers' heights, restarted itself into block sync, and stayed
there, since block sync lasts until nobody claims to be ahead. It signed 0 of 91 blocks. In a stall one such claim made a node say `catching up`; a claim to
have the next block kept a stranded node from ever fetching a state; and any request held back pruning for an hour.

## Where proof comes from

| Option | Verdict |
|---|---|
| The time of the node's own last block | It shows that the node is at the tip, and is used for that. An old block shows nothing: the chain may have stalled. |
| A message of our own, with a commit in it | A few kilobytes, but stock peers would not answer, and a joiner may have no others. CometBFT allows 16 channels, and we had 17. |
| Ask for a block, by CometBFT's own request | Kept. It carries the commit before it. It costs a block, so nothing is asked while blocks come on time. |
| The `rpc_servers` | Kept as well. After a handoff, peers that prune may have no commit left that the node can check, and an archive does. |

The commits of the next two blocks are checked in full. A later one needs a third of the known set, and proves only the height *before* its own: in a
stall anyone can gather real precommits for a block that was never decided, and a node that believed in that block would say `catching up` until the stall ended.
The proof is checked again as the node goes on, and lapses once its signers have left: a third of an old set must not be able to hold a laggard back for good.

## Block sync

Three designs were thought through, and only the last was built.

- *Cap each claim at the proven height.* Across a handoff the proof stops at L, so block sync would too. And a stranger may claim the true height, and still send nothing.
- *A watchdog alone,* which ends block sync when it makes no progress. A node far behind would then lose to 24 silent strangers every time.
- *Admission.* Block sync hears of a peer only once it has delivered a proof, and of no stranger if a listed peer has the blocks. We decide when it is done. A
  watchdog remains for strangers who deliver once and then withhold: after 15 s the node catches up through consensus, where peers push and none is waited for.

The first version passed the node's tests, and failed in `rough.toml` on a machine with ten times more work than cores. Six joiners that took 3 to 5 s over
each block restarted two to five times each. They left block sync though proven behind, as soon as they had reached another laggard, or their reports were over four seconds
old, or the proof took over 3 s to come again after the restart. Now a proof alone keeps a node in block sync, and is carried across its restart.

That cure had a flaw of its own. Under attack a node trailed the tip by two blocks, each new block proved it behind once more, and each proof renewed
the wait for the strangers' claims. A node that listed no peers stayed in block sync for 150 blocks, having had 20 to fetch. Now claims are awaited only while the last block is old, and it left by block 37 in three runs of three.

## What was removed

The gossip about who was waiting for the next block, with its channel. It was unsigned, and a search now waits for the block instead. The attack on it went too.

## Seen

With 24 strangers claiming a million, a validator stays `ready` through a stall, and never restarts. Killed and started again, it waits 3 s for proof that
does not come, and then signs: 9.7 s and 12.1 s after the start, in two runs on a machine with three to eight times more work than cores. The same test fails on the code before.

## Stale answers

Two reviews found answers up to 13 s old from nodes that were cut off. A node cannot know that it is cut off until a block is overdue, and a group that is cut off together
cannot tell that from a stall at all. Side by side, with their only peer paused, ours refused queries after 3.0 s. The SDK's own node was still
answering them, with `catching_up: false`, and has nothing that would ever make it stop. So ours is never the staler. That is a comparison, and no cure: a group that is cut off together still answers queries from the height that it names.

## What is left

- A node whose peers have pruned everything from before a handoff, and whose `rpc_servers` do not answer, has no proof, and takes the silence for a stall. Their word alone used to be enough.
- Nobody can prove that a block is *not* to be had. A node that is proven behind fetches a new state after 3 s if listed peers say that the block is pruned, and after a minute if only strangers do.
- A joiner that its peers do not list has no blocks held for it. The SDK keeps the evidence window's blocks anyway, which on a real chain is days.
