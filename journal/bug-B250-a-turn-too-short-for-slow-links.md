# B250. On the slowest links, a joiner's turns ran out

**Found by** an internal review of [B188's fix](bug-B188-a-replay-that-never-ended.md), with real joiners behind proxies. Each replayed 60 changesets of about 35 kB, and then empty ones, from six configured peers.

**How it showed.** The times are until the joiner was at the tip. Those in a row ran side by side, on a crowded machine.

| Link | One connection | B188's fix | Now |
|---|---|---|---|
| 100 kB/s in all | 25 s, 2.2 MB | 37 s, 3.5 MB | 25 s, 2.2 MB |
| The same, again | | 45 s, 4.4 MB | 25 s, 2.2 MB |
| 16 kB/s for each connection | | Over 150 s | 59 s |
| 30 kB/s for each, and a peer hangs | | 24 s | 24 s |
| 30 kB/s for each, and a peer leaves | | 19 s | 20 s |

**Cause.** A turn lasts 4 s, and a quarter of a second more for each changeset.

- Twelve runs that share a link each take twelve times as long. The turn ran out, what the runs had brought was thrown away, and a sound peer was blamed. That happened once for each peer, in each round.
- Only a wait between two changesets counted towards going abreast. A connection that took over 2.1 s for each never brought a second within its turn, so the node stayed on one connection.

**Fix.** The turn's clock stands while most of the later runs are still on their way. A turn that runs out in the middle of an answer counts as slow.

| Option | Verdict |
|---|---|
| A turn twelve times as long | No. A peer that hangs would cost 15 s, not 4. |
| Go back to one connection when a turn runs out | No. That undoes B188's fix where changesets are large. |

**Cost.** If over half of the runs hang, the node waits 15 s for their silence, not 4.

**Tests.** `TestRunsThatAreAllSlowAreNotGivenUp` and `TestAConnectionThatBringsOneChangesetInATurnIsSlow` each failed before its half of the fix.
