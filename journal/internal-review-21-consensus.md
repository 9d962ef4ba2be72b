# The twenty-first internal review: signing, pulses and rounds

By a reviewer who wrote none of it. The question was whether [pulses](never-wait-for-the-dead.md), [quicker blocks](no-pause-under-load.md) or [answering while blocks are slow](late-blocks.md) broke a promise.

## What broke

- **A decided block did not make the one before it stale.** A node called h the latest for as long as a third said that it was executing h+1. That has no bound if their disks hang, and a stock node serves h+1 meanwhile.
  The released pages allow 3 s, and the manual had been given a caveat. The claim is removed (`TestADecidedHeightIsNotOpenWhileItsValidatorsExecuteIt`).
  **The price:** while validators take over 3 s from precommit to commit, nodes refuse queries of the latest state together, as they used to. That was not measured again. Any longer allowance is a weaker promise, so none was built.
- **A node that was proven seconds behind said that the chain might have stalled,** now that it stays `Following`. Tools take the height in that error for the last, and ask there. It says again that the chain is further on (`TestANodeThatIsProvenBehindSuggestsNoStall`).
- `BenchmarkAPulse` looked its validator up by address, where the table is now by name. The test of `Calm` read a field of CometBFT 0.38, and failed on the later ones.

## What held in a run

`TestDeadProposersInARowCostARoundEachThoughOpinionsAreSplit` pauses two of seven processes just before their turns, on each kind of node. A third lists no peer, so it neither sends steady pulses nor misses any, and would wait an hour.
Every height must take exactly one round more for each dead proposer, and have the first live one's block. There is no load in it, and no handoff.

**Pulses at 180 validators.** One costs a node 55, 83 and 312 µs with 10, 50 and 179 listed peers (`BenchmarkAPulse`, one run on a busy machine, without sockets). The rest is arithmetic.
A healthy chain makes about 65 a second at any size, and each crosses every listed link: 0.4%, 0.5% and 2% of a core. While blocks are late all pulse, about 270 a second: 1.5%, 2.2% and 8%.
So the whole network's cost is then the square of the set, and its cube in a full mesh, where a node sends 48,000 messages a second. No such network was run.

## What held only by reading

- **The signer.** No signature leaves before the sign state is synced. A failed overwrite falls back to a new file, and a failed save withholds the vote. A torn sector fails its own signature, and counts as lost. A stock binary makes no such check, so it relies on whole sectors.
- **The lock.** CometBFT 0.38, 0.39 and 0.40 all sync the log before they sign, so the block and prevotes behind a precommit are on disk before it exists. A stock or f060093 binary replays to the same lock, and signs the last vote again from the sign state. No power loss followed by an older binary was run.
- **A live proposer's turn.** A stranger can neither forge a pulse, replay an older one, nor make one a promise. Listed peers that are a validator's only way to a third still can cut one turn short, or take a newcomer's first. So "nobody" is not quite met.
- **Limits in blocks.** Grace, patience, holds and a heartbeat's life are times. Evidence, and a refused transaction in custody, expire only by both time and blocks. A lease is safe by heights at any pace.
  At 210 ms a claim to one lasts 7 s, a grant 210 s, the default arming 1.3 s, and 100 blocks of `signed_blocks_window` 21 s. Pruning and snapshots come sooner in the same way.
- **Minting.** f060093 said that blocks never come more than twice as often. That now holds only in the long run, plus a reserve of 1,200 blocks at a `timeout_commit` of 1 s, which a restart refills. It is a changed limit, and was left so.

## The tests that were changed

| Test | Verdict |
|---|---|
| Those of attendance, timeouts and offenders, now in `rounds` | As strict, but for "never twice as often", which follows the changed limit |
| The relay's "too far ahead" | As strict, at the new bound |
| "Undecided", now in `pulse` and `Guard.Knows` | It had come to assert the weaker promise, and is restored. "Blocks are coming" has no unit case now, but such a claim would be true. |
| The failback | Its assertions stand, and a hook now makes the call that a late block made |
| `TestWhatIsSyncedHasItsNameSyncedToo` | Unchanged, but eased: it looked at the log's sync, which now follows the send. It now also checks the log and sign state before the vote leaves. The two in `config/` are still checked just after. |
