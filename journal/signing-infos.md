# Signing infos by x/slashing's rules

**The problem.** x/slashing does not see the votes of a listed or following validator, so 0.3.0 made up its answer from the present seat and a bit for each missed height. An internal review found two wrong answers. After an amendment a validator had missed 32 of 7 blocks, an uptime of -357%. One that signed twice became `NotFound`, with no tombstone and no event.

Both came from one cause: the answer was not worked out as x/slashing works it out. That module's window is a ring over the validator's own commits, and not over heights. It keeps the ring while the validator is away, and keeps the info for good. So 0.3.0 was also wrong after a drop, a return, a rotation, a change of the window and an export from height one.

**Options.**

- *Patch the two answers.* That leaves the other five.
- *Let x/slashing count these validators in its own store.* A key can be staked too, and staking would then jail it for what it missed on a list, as in [M78](bug-M78-missed-blocks-cross-a-handoff.md). It also writes every validator's info in every block.
- *Replay the history for each query.* That needs every seat and every window that there has been.
- *Keep x/slashing's ring apart, and add to it in runs.* Chosen. An info is written when its validator enters or leaves the commits, ends a silence or is convicted, or when the window changes. A query catches it up in memory, puts it into a throwaway copy of x/slashing's store, and calls x/slashing's own query server. That deleted our copy of the SDK's paging.

Under a provider, or a module that has x/slashing among its voters, x/slashing already counts the signers, and its count decides who is reported. 0.3.0 hid that count behind its own. Now it is shown.

**How it is tested.** Two chains run the same history, one staked and one on a list, and must give equal answers for all validators after every block. One history is written out, and six are random. SDK 0.53 cannot rotate a staked key, so there the test renames the address, as 0.55's `MoveValidatorSigningInfo` does.

**Where it differs from x/slashing.**

- Nobody is jailed for downtime, so the counters are never reset.
- After the window shrinks, x/slashing keeps the misses beyond its end until it jails the validator. We copy that, but drop them if they would outnumber the window, where x/slashing always jails. Otherwise an uptime could stay negative for good.
- There are no `liveness` events, which would need each absent validator's counter in each block.
- 0.3.0 kept no start or end for a seat that had ended. So a validator that was dropped before the upgrade has no info unless it was convicted, and a present one's count starts at its last handoff, or at its first miss in the window.

`signing_infos` now lists former validators, as x/slashing does. 0.3.0 listed only the signers, which hid a tombstone from any indexer that reads the list.

**What it costs.** `BenchmarkABlockOfAList` is the whole application's work on an empty block with 180 listed validators. The host was crowded, with 10% steal, and CPU time varied by more than half between runs of one binary, so only the allocations are a fair measure.

| | Allocations, 7b375c02 | Now | CPU in ms over four runs, 7b375c02 | Now |
|---|---|---|---|---|
| All sign | 28,063 | 28,553 | 10.0 to 12.9 | 12.9 to 16.1 |
| A tenth are down | 29,931 | 30,508 | 13.7 to 15.3 | 11.2 to 17.6 |
| A different tenth miss each block | 33,893 | 37,441 | 17.9 to 19.5 | 12.5 to 21.0 |

A set that signs, or stays away, costs no write.
