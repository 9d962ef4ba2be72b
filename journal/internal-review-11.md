# The eleventh internal review: the promises from outside, after the round's last changes

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

One reviewer, who had written none of it, ran [the outside recorder](../lab/review/README.md) on afa3800. Since a108aaa there had been changes to the fast node's execution, mempool and RPC,
the store, joining, the standard node's rechecks and the relayer. **Eight runs of ten passed. Two broke `fresh-state`, which the older code breaks too.** The audit passed all ten, and no payment that got a yes was lost.

## What is promised, and what checks it

Numbers are those of [the promises](../lab/audit/checks.md). The rest are from [the fast node's page](../docs/reference/fast-node.md). [What you are trusting](../docs/trust.md) adds assumptions, and the changes touch none.

| Promise | What could have broken it | The recorder's rules | Covered? |
|---|---|---|---|
| One block for a height, with a quorum (1.1 to 1.6) | Execution, the store | `one-block`, `quorum`, `chained` | Yes |
| The shortcuts change no result, event or app hash (1.9) | Execution, the last results from memory | `same-results`, `same-events` | **Now.** The app hash in `/block_results`, and a block's own events, were not compared. Only mixed nodes set the events against the SDK's. |
| A saved transaction keeps its result (1.7) | The lookups' own encoders | `saved-is-true`, `not-found`, `poll-holds` | **Now.** Only a lookup's height, index and code were compared, and not its bytes, gas or events. |
| A yes is saved, a refusal is final, and a payment takes effect once (1.8, 6.5, 6.6) | The line for room, bystanders, rechecks | `yes-is-saved`, `refusal-is-final`, `at-most-once`, `good-is-accepted` | The rules do, but **no scenario fills a mempool**. One run below was made to. |
| A node answers from true and recent state, also after it loses its disk (1.9, 5.1) | The store, joining | `true-state`, `catches-up`, `fresh-state` | For the latest state. The recorder asks for no proof and no earlier height. |
| A packet settles once, and in time (3.1, 3.4) | The relayer, rechecks | `packet-once`, `packet-in-time` | At this chain's end |
| Nobody waits over 60 s (4.1, 4.3) | All | `waits` | Yes |
| Light clients follow (2), nobody signs twice (1.10), and the rest of 3 to 6 | The relayer, joining | None | By the audit alone |

Five new lies are planted in the recorder's tests, and the old rules missed each. The ten records were judged by the old rules and by the new, with the same verdicts.

## The runs

Each was run once, at most two at a time, on a machine of 32 cores whose load was between 6 and 48. The figures are those of the recorder's own wallets.

| Scenario | Nodes | Got a yes | Slowest wait | The recorder's verdict |
|---|---|---|---|---|
| `busy` | Fast | 4,408 | 13.2 s | Kept |
| `skipping` | Fast | 4,727 | 16.5 s | Kept |
| `old-disks` | Fast | 2,942 | 3.2 s | Kept |
| `whole-sets` | Fast | 1,650 | 10.4 s | Kept |
| `minorities` | Fast | 2,017 | 15.3 s | **`fresh-state`, by 2 answers of 4,062** |
| `rescued` | Standard | 2,295 | 3.8 s | Kept |
| `old-disks` | Standard | 3,002 | 3.7 s | Kept |
| `behind-sentries` | Mixed | 1,753 | 13.6 s | Kept |
| `crashes`, of `lab/scenarios` | Fast | 2,044 | 8.9 s | Kept |
| `minorities`, with small mempools | Fast | 2,013 | 15.3 s | **`fresh-state`, by 2 answers of 4,112** |

Two nodes skipped ahead in `busy`, and three in `skipping`. In the last run the load was told `mempool is full` 713 times, and all of its 32,467 payments were saved. The recorder's wallets never got that answer, or any code.

```
LARKSPURD_MEMPOOL_SIZE=1000 LARKSPURD_ROGUE_MEMPOOL_SIZE=1000 \
  lab/review/run.sh OUT fast lab/review/scenarios/minorities.toml --set load.rate=300 --set chain.accounts=5000
```

## The failure

Two old nodes are cut off together for 15 s. To them that is a stall, so they go on answering from height 68, which the rule allows. When the partition heals, consensus brings them the missing blocks at one every 20 ms or so,
but they ask for proof of a later height only every 100 ms. In between, one answered from heights 69 and 70, which were 14 and 13 s old. Within 90 ms it said `catching up`.
The rule excuses an old answer only if another node gives one from the same height.

Each of those answers was true, named its height, and was newer than the allowed one just before it. No numbered promise is broken.

**It is not new.** On a108aaa the same scenario broke the same rule in three runs of four, by 2, 1 and 3 answers, and passed in the fourth. The code that decides has not changed since.

**It is not mended, and the rule is unchanged.** The first block after a true stall is just as old, so a node that refused on old blocks alone would refuse after every stall. One that believed a peer's claim could be silenced by a stranger.
The rule could excuse a node for a second after it was last cut off with another, but that is a looser rule, and would need a review of its own.

**Mended afterwards, with the rule unchanged.** The first block after a stall is old, but its own commit is not. So a node compared, until [V4](bug-V4-slow-clock.md), how long it waited for a block with how long
the validators took over it. If it waited 5 s longer, the chain went on without it, and it refuses until it has a recent block or 3 s have passed. That rests on signatures and on no peer's word, and a skewed clock changes neither span.
`minorities` then passed three runs of three, where it had passed one of six. A cut of less than about 7 s is still not noticed in this way.

The first form of this was wrong at a handoff, as its reviewer showed. With the new set paused for 12 s, every node held the old set's last block, took it for late, and refused for 1.8 s. A block at which the set changes is now never late.

## Tests that were changed

Each was read against its earlier form, and then run with bugs planted in the code.

| Commits | Test | As strict as before? |
|---|---|---|
| ef4b520 to afa3800 | The twins of `fastexec`, and the fuzzers' and `express_test.go`'s helpers | Yes. The older tests caught wrong gas, lost writes, unmarked events and a block that was not charged. The new one for a rejected proposal fails without its mend. |
| The same | `BenchmarkPayment` | Yes. Its case `shortcuts` is the old benchmark. |
| 82b9ed9 | `stuck_test.go` | Yes. The old test hangs if the relayer never leaves the endpoint, and the new one fails if it leaves twice. |
| b3c7f8b | `queueing`, in `room_test.go` | **Not quite.** It went through `SubmitInLine`, whose own deadline of 8 s hid a line that had lost its limit of 5 s. That is checked again. So is a line that is never freed, which only made the test slow. Nobody else has reviewed those two lines. |
| e1c2917 | `diskpace_test.go` | It changed no test. Its new ones caught three bugs of five: they passed with no bound on unsynced bytes, and with an importer that never calls the pace. See also [sharing a disk](sharing-a-disk.md). |
| 33f491b | `dial`, in the archive's tests | Yes, again. With an archive that hangs up once on each stranger, the liars' test fails as it did before 9e59e2f. With 9e59e2f's helper it passed. Without that bug, the four tests that dial passed eight times of eight. |

## What is left

- No scenario can set a mempool's size, so `make review` still fills none.
- Nothing was run at the full rate, on separate machines, or with a loss of power.

## The check repeated, after the last two changes

A second reviewer, who had written none of it, read and ran 4d22892. That has the mend above, and bd26283, which leaves `internal/fast/tree` exactly as it was before e1c2917.
**All ten runs passed the recorder and the audit. The mend had a cost that no rule catches: after a long hold at the handoff, every node refused at once for about 2 s.** That is [mended in a99be37](#after-a99be37).

Each was run once, at most three at a time and `busy` alone, on the same machine, with a load that reached 68.

| Scenario | Nodes | Got a yes | Lost | Slowest wait |
|---|---|---|---|---|
| `minorities` | Standard | 2,370 | 0 | 15.2 s |
| `minorities` | Mixed | 1,908 | 0 | 12.6 s |
| `whole-sets` | Fast | 1,597 | 0 | 11.0 s |
| `whole-sets` | Standard | 1,692 | 8 | 7.3 s |
| `old-disks` | Fast | 2,847 | 0 | 3.2 s |
| `brief-cuts` | Fast | 2,511 | 0 | 21.5 s |
| `skipping` | Fast | 4,596 | 0 | 17.4 s |
| `fast-clocks`, of `lab/scenarios` | Fast | 2,009 | 0 | 10.3 s |
| `behind-sentries` | Mixed | 1,780 | 0 | 13.8 s |
| `busy` | Fast | 4,394 | 0 | 12.8 s |

Only fast nodes promise that a yes is saved (6.6), so the eight losses are counted and allowed. The recorder takes ages from its own clock, so `fresh-state` applies to `fast-clocks` too.

### What the mend gets wrong

It cannot make a node refuse for good: a refusal lasts 3 s at most, and each needs a new block after a wait of over 5 s. A restart or a state sync does not set it off, since the node then has no block time to compare with.
One validator cannot set it off by dating its vote early, and a stranger could only by really keeping a block from the node. But two claims above are too strong.

- **A stall that begins after the precommits are signed is taken for a partition, and the hold at the handoff is such a stall.** In one more run, the whole new set was paused for 12 s at `handoff-1blocks`.
  When the hold ended, all eight nodes said `catching up` together for about 1.8 s, to 161 calls, of which 44 were payments. With the new case taken out of `tracker.go`, only the four paused nodes did, for 5 ms and to 14 calls.
  Both runs passed both checks, since that answer is always allowed. At blocks of 1 s it takes a hold of about 7 s.
- **Only the node's own clock may be skewed.** The latest vote of the commit is used, so one validator whose clock is 10 s fast, or who lies, hides a cut of 15 s. The node then behaves as it did before the mend.
  And if block times run 30 s ahead, a true stall of 40 s is taken for a partition.

The span allowed also grows with the time that the last blocks took. At blocks of 5 s a wait of 14 s goes unnoticed, and so does a cut of 15 s that follows a stall of 12 s. These cases, and those of the clocks, were shown on the pure functions, and not in a rehearsal.

### After a99be37

A block at which the set changes is now never late. Three more runs on fast nodes, once each, passed both checks and lost no yes: `minorities`, `whole-sets`, and the one with the paused new set. The other nine were not repeated.

In that last, the old nodes held the block and refused nothing. Two of the four paused nodes still refused for 1.8 s, so 51 calls were refused in all. They had been paused at L-2, and we infer that they took L-1 for late, as it was for them.
The exception covers any change of voting power, and not only a handoff, so a partition that begins just before such a block goes unnoticed. Other stalls after the precommits, and the cases of the clocks, are as they were.

### The two lines in `room_test.go`

Both only add a check, and each catches a planted bug that the earlier test passed. A line that is never freed fails the first. A wait with no limit of its own hangs the second, until the test times out.
The second does not pin the limit's length: with 15 s in place of 5 s it still passes.
