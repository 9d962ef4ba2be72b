# The checks before release 0.4.0

## The problem

CI leaves out the long `make` targets, and none had run since 0.3.0. The store, the module's state and the layout of the packages had all changed since then.

All of these ran on one virtual machine of 32 cores, on 4 to 14 cores that other work kept full. The host withheld no CPU, except 3% in the second run of `make incumbents-test` and 1% in `make sdk54-test`. So the wall times say little, and the CPU times are high if anything. Other changes were landing meanwhile, so each row names its commit.

## Old data

CI's tests already ran each release's own daemon. They passed at e69ef38c:

| Test | What it shows |
|---|---|
| `TestTheHomesOfEachReleaseOpenWholeAndGoOn` | Both kinds of node, on both stores, give the same blocks, results, proofs and searches afterwards. |
| `TestAReleasedNetworkUpgradesWithAPlanPendingAndChangesHands` | One software upgrade leads to consensus version 4, and a pending plan completes. |
| `TestWhatHadCodeZeroFromTheFourthReleaseIsCommittedAfterAnUpgrade` | The transactions in 0.3.0's `accepted-txs` are committed. |

Reading them showed four gaps.

| Gap | What we did | Result |
|---|---|---|
| Those networks are too short to make a second checkpoint, and the stores in `testdata` were from before patches. The code that reads and writes patches has changed since 0.3.0. | A store that 0.3.0 wrote, with 16 patches, is now in `testdata`. `TestThePatchesOfAnEarlierReleaseOpenWholeAndAreAmended` reads every version, amends it, and serves it to an importer. | Passed |
| The tests wrote their own `app.toml`, and compared one rule of the pending plan. | `TestHomesWithAReleasesOwnSettingsSwapBinariesWithAPlanPending` takes the file that `init` of f060093 or of 0.3.0 writes, and sets all nine rules. `make release-test` runs it. | Passed |
| No network had applied an earlier upgrade. | That test comes to 0.3.0 from 0.2.0 by governance, and then swaps binaries at a halt height. | **It found a bug,** below. |
| No home had been under load. | By a script that is not kept, nine homes from a rehearsal on 0.3.0's nodes swapped binaries at a halt height. They had 11,992 transactions, 1,335 packets and a handoff. Five nodes, of both kinds, were asked 366 questions before and after. | No answer differed, and the chain went on. On the three that had joined, about 120 of the answers were errors both times, presumably for the heights before their state sync. The two binaries' exports differed only in `changeover` and `gov`, and what we read of that was new fields and the migrated signing infos. |

**The example chain had lost its handler for the upgrade `v0.3.0`.** The name had been changed to `v0.4.0`, and the old one not kept. A network that had applied it stopped after a swap with `upgrade handler is missing for v0.3.0`. No data was lost, and a software upgrade was not affected. The test fails without the fix. The changelog now warns a chain's team of the same mistake.

**`rehearse --binaries` could not run 0.3.0's nodes.** The laboratory put an overlap of zero into every plan, and those nodes refuse a field that they do not know. It now leaves that out. No test holds this.

0.3.0's own `examples/adopter` builds against this library unchanged, and passes its tests but one. That one wants a chain that never calls `Load` to be refused as it loads its state, and it is now refused at its first block.

## The long targets

| Target | Commit | Result |
|---|---|---|
| `make install`, in a fresh clone with an empty build cache | 070e7655 | Passed, in 6.9 minutes of CPU. The README says 9. |
| `make demo`, in that clone | 070e7655 | Passed. It ran for 122 s, and the README says about two minutes. Its build was not timed from an empty cache. |
| `make evm-test`, on SDK 0.53 and 0.54 | 070e7655 | Passed |
| `make wasmd-test`, on wasmd 0.61 | 070e7655 | Passed |
| `make sdk55-test` | 2de99209 | **2,380 passed and 4 failed,** all four through the tests' own set-up, below. An earlier start was interrupted after one test, to give it more cores. |
| `make release-test` | 5fc7caab | Passed: the archive, `make install` and `make install-lab` from a clone, each library, and the swap of binaries. The time of `make install-lab` from an empty cache was not measured by itself. |
| `make sdk50-test` | 5fc7caab | Passed |
| `make sdk54-test` | 2de99209 | **Not finished,** for want of cores. Its five upgrades and rehearsals passed, and 69 of about 2,350 unit tests. None failed before it was interrupted. CI runs its short form. |
| `make incumbents-test` | 5fc7caab | **Failed both times that it ran,** below. Each of its three tests passed in one of those runs, or in CI at bebf6c9f. |

**Two tests of local keys failed on SDK 0.55.** They read `deploy/node.service`, which the generated tree lacked, and their cleanup then waited for ever for a process that had exited. The tree now has the file, and the helper notes the exit first. No assertion changed. Both passed once they had the file.

**Two tests of the archive crashed on SDK 0.55,** in CometBFT 0.40's [known panic in block sync](families.md). The node guards against that with `comet.SteadyBlockSync`, but those tests build CometBFT themselves, and did not. They now do, which changes nothing on earlier SDKs. Each then passed 10 times of 10. The tests of `signer` and `lastblock` build CometBFT in the same way, and did not crash.

### The failures of `make incumbents-test`

None of these is mended.

| Run | Test | Cause |
|---|---|---|
| First | `TestIncumbentDemocracyConsumerReturnsToStaking` | The view's address was in use. **Interrupting the test runner leaves a practice network's nodes running,** and the interrupted start of `make sdk55-test` had left five processes. We ended those, and ran the target again. |
| Second | The same | Before the adoption, one node of ICS's unmodified democracy consumer computed another `LastResultsHash` than the other four, and stopped. So it never reached the upgrade. That binary has none of our code. We did not find why it differed. CI runs this test, so it can fail there in the same way. |
| Second | `TestIncumbentConsumerLeavesAProviderThatIsGone` | The handoff completed, but Hermes relayed no transfer. On crowded cores it was still starting when the test stopped the chain's nodes, logged `failed to subscribe to events`, and never tried again. The test should wait for Hermes first. We did not check that the packets were still pending. |

## Wording

`node/messages.md`, `internal/compat/README.md`, the audit's README and 29 of the module's errors now use [the manual's words](the-manual.md#the-words). Their codes are unchanged. The audit's numbered checks keep their wording, since reviews are held to it.
