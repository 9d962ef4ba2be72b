# The swarm and the archive among strangers

## The problem

Both verify everything, so no peer could make them wrong. But both treated all peers alike, and gave each a turn of several
seconds. That bears one bad peer, and not two dozen who can come back under new names. Tests on the old code:

| | Before | After |
|---|---|---|
| 520 requests that never end, or 72 answers that are never read | No joiner gets in while they last | Joins in about 2 s |
| 31 servers that claim every checkpoint and send nothing, beside one listed peer | Not joined after 50 s | 1.9 s |
| 24 of them, and the honest server is a stranger too | Not joined after 50 s | 18 s |
| An archive peer that never answers | Is given work, and each round waits 10 s for it | Is given none |
| An archive peer that says it has no packet events | The archive is declared complete without them | It is not |

Single runs on a busy machine. Strangers could also outvote honest peers on the size of the state, and so make `join` exit.

## Options

| Option | Why, or why not |
|---|---|
| Use only listed peers | The simplest, and safe. But a node that knows only a seed could never join, and the swarm would lose its relays. |
| Remember who failed | A new identity is free. Kept only in the other direction: a newcomer starts with the worst record so far. |
| A fixed share for each address | Many honest nodes may be behind one. |
| **Listed peers first, and strangers on trial** | Chosen. |

The operator's list is the only thing that a stranger cannot copy. Listed peers decide what is fetched. A stranger is asked for one
small thing, at the same time as all the others, and nothing waits for the answer. Once that verifies, it is used like any peer.
On the serving side strangers share one allowance, and a full port hangs up on whoever stalls.

**A wrong guess.** We first left the download's schedule alone, and dropped strangers from it once they had been slow. Joining beside
31 impostors then took 44 s. The schedule calls a peer slow at eight times the best pace that it knows, and when only stallers have been
asked, the best pace is theirs. Not counting a stranger's first request at all brought it to 1.9 s, and needed less code.

**What the tests missed.** In a rehearsal with stock sentries no honest peer had a swarm at all, and no new node ever joined: a stranger's
offer failed again and again, and each failure counted as a sign that the swarm was worth waiting for. Now an offer that only
strangers make, and that brings nothing, counts as none, and the node goes on to a snapshot.

## Limits

- If strangers are the only swarm, one that has the true state and sends a chunk every few seconds keeps a node from turning to a snapshot.
- Headers and changesets are asked of one peer at a time, so with no listed peer each silent stranger costs half a second: 12 of the 18 s above.
- A stranger that first serves something true, and then stalls, costs a whole turn: 4 s in the swarm, 10 s in the archive. It is asked only after the listed peers, or beside them.
- Anyone can have a checkpoint kept for `hold-blocks`. That costs disk, and honest joiners need it. A listed peer's comes first.
- Strangers who really download take their share of what all strangers get, so they slow an honest joiner that nobody has listed.
