# The long checks for 0.4.0

CI leaves these checks out for their length, and none had run since 0.3.0. Most ran on eight cores of a 32-core machine, with no steal but where it is given. **There was not time for all of them.**
The tests of each target were started one by one from a queue, several at a time, and not through `make`. None showed a fork, a wrong answer, or the loss of anything confirmed.

| Check | Commit | Result |
|---|---|---|
| `skip-only.toml` on standard, fast and stock nodes | e742b485 | Passed, with all three links. Stock nodes had `chain.full_node = true`. The slowest waits were 3.1, 3.0 and 10.0 s. |
| The same on fast nodes, without its overlap | e742b485 | Failed its audit, as it should, but [only one link stuck](#without-an-overlap) |
| `make faults` | e742b485, 7b312950, a5f6d7c8 | `queue-at-the-gate` and `stock-sentries` **[failed on crowded cores](#five-that-failed-on-crowded-cores),** and passed with cores to spare. `strangers-full-volume`, which wants sixteen, was **not run.** All else passed. |
| `make planted` | 7b312950 | Passed: all seven bugs were caught, and each scenario passed without its bug |
| `make follow` | 7b312950 | Passed |
| `make links`: K5's marked test | 7b312950 | Failed as marked. [The test](bug-K5-few-cores.md#the-marks) now goes on to four cores and three if five suffice. That path was not run. |
| `make links`: K15's marked test | 7b312950 | Passed, so [the mark and the row are gone](bug-K15-backlog.md). By mistake it had eight shared cores, and not five, for about 20 s of its 262. |
| `make links`: `no-refunds`, `rival-relayers`, `backlog` | a5f6d7c8 | All three **[failed on crowded cores](#five-that-failed-on-crowded-cores),** and passed alone on eight |
| `make links`: poor endpoints, and K13's marked test | a5f6d7c8 | Passed, and failed as marked |
| `make power SEEDS=20` | b43c4f15 | The 20 seeds passed. The run was stopped in its other test, of a starting node, which then passed whole at a5f6d7c8. |
| The race detector on `node/...` | b43c4f15 | 57 packages passed, and [two failed](#what-the-race-detector-found). `signer`, `archive` and `lastblock` were **not run.** |
| The race detector on `node` | b43c4f15 | **Only the 51 tests of 396** that are new since 0.3.0. 44 passed, and [seven failed](#what-the-race-detector-found). |
| 20 fresh seeds, 10004001 to 10004020 | a5f6d7c8, 47693a79 | All passed, each at its first try. 01, 08, 17 and 19 ran on four cores at the first commit, and the rest on eight each at the second. The slowest wait from a switch on was 23.2 s. |

## Without an overlap

The link whose relayer slept through the handoff stuck below L, and failed 2.1, 2.8, 2.9, 3.2 and 3.8. The other two relayers were awake, and offered nearly every header, so both happened to offer L itself.
On standard and stock nodes, at 47693a79, two of the three links followed too, and the audit failed.
So only the sleeping relayer's link shows, in every run, that the overlap is needed.

## Five that failed on crowded cores

Most networks use under two cores, so we ran up to five at once on eight, and beside builds. That was our mistake: these five need more, and in the later failures a validator waited for a core nine tenths of the time.
The first two [have failed so before](internal-review-28.md#the-long-checks). Nothing was changed for any of them. The later runs tested that explanation, and do not undo the failures.

| Scenario | On crowded cores | With cores to spare, and no steal |
|---|---|---|
| `queue-at-the-gate` | Failed 4.1, with 69 s. The wallets themselves were short of CPU. | Passed, beside other networks on eight cores that were 63% busy: 19 s from the switch on |
| `stock-sentries` | Failed 4.1 to 4.3, with 108 s. It failed 4.3 again on four cores that proved to be shared, at 4% steal. | Passed, alone on four: 4.8 s from the switch on |
| `no-refunds` | Failed 3.8 and 6.9, with 3,140 of 14,779 packets refunded, at 6% steal | Passed, alone on eight: none of 14,280. It used 5.6 cores. |
| `rival-relayers` | Passed its audit, but couriers carried 15% of the packets, where the test allows 1% | Passed, alone on eight: none. It used 4.9 cores. |
| `backlog` | Failed 3.2, with 13,217 packets pending, at 6% steal. The linked chain's stock node had not committed 953 payments by the end, which the report counts as lost. No payment on our chain waited 3 s. | Passed, alone on eight. It used 3.5 cores, and sent 25,173 packets where the test needs 25,000. |

`make links` allows a network four cores, which is less than two of these used. [K5](bug-K5-few-cores.md) is the known issue for all five.

In the first run of `stock-sentries`, the restart of the old set left a backlog. Blocks then held up to 2,000 transactions, took two or three rounds, and came 20 to 50 s apart, so that each left the next one as much to do.
The four unmodified sentries were the busiest processes, at 0.4 of a core each. A third of one's allocations were for RPC answers, mostly blocks' results as JSON. The chain recovered by itself as other networks ended.
We did not find out who asked for those results, or whether smaller blocks after a lost round would break the cycle.

## What the race detector found

| Finding | What was done |
|---|---|
| A test of `rpc` replaced a field of a server that was already listening | Mended: it now does so first |
| The tests' `annotator` alters a block's results while the archive reads them | Left. It is a hook for tests, placed outside the archive, where no application stands. |
| `mayBePruned` reads the SDK's `lastCommitInfo` while a commit replaces it | Left, as in [H6](bug-H6-what-the-race-detector-found.md): the SDK's own queries do the same |
| Two stock nodes exited with `leveldb: closed` as they stopped | It is the SDK's panic that [H9](bug-H9-tests-on-a-noisy-host.md) describes, and the tests have since excused |
| In `pool`, honest transactions were not taken in within 20 s beside thirty strangers' large ones | Nothing. No race was reported, and the test passes without the detector, which slows decoding many times. |
| In five tests, a follower never kept up with the chain | One was mended, as below |

**A test that could fail on a busy host.** H9 left one failure of `TestALateClientCrossesAHandoffThatEveryStockNodeHasPruned` unexplained. Under the detector it failed once and passed once, and in four more runs on crowded cores the heir was far behind.
The lone old validator pauses 50 ms between blocks. When both nodes are short of CPU, it made 200 blocks while its heir executed 100. The heir's heartbeats grew stale, and the gate rightly stayed shut.
That validator now pauses 500 ms. The test's assertions and limits are the same, and it is about pruning, not speed. Ten copies at once on two cores passed. `TestHeartbeatsGetThroughStockMempoolsThatAreFull` fails in the same way there, but we did not see it fail without the detector. Its pace is part of its flood, so it was left.
