# B225. Tests that took one order of events for the only one

**Found by** CI, and then by reading the newest tests and running them under pauses. Each of these failed a correct product.

## A search was refused for a later block than the payment's

**How it showed.** `TestASearchByAKeyThatWasNotIndexedFailsAndSaysSo` expected "did not index message.sender in block 2", and got "in block 3".

**Cause.** The index names the last block that left the key out. A validator sends a claim to its lease as it starts, which is a transaction with a `message.sender` too. It usually lands with the test's payment or before it. Each of six failures had the payment in one block and the claim in the next, so the index was right.

| | Runs | Failures |
|---|---|---|
| As it was, four at once | 12 | 1 |
| With the claim put off by up to 100 ms | 12 | 5 |
| Mended, with the claim put off | 12 | 0 |

**Fix.** The test requires the payment's block from a search that ends there. For a search with no end, it finds the last such block in `block_results`, and requires that one.

## How the others were found

A build of `node`'s tests, which is not kept, disturbed them in three ways. It paused each node at random for up to 0.6 s, it put off each claim to a lease by up to 3 s, and after half of its waits the test slept for up to 1.5 s while the chain went on.
The last found the most. With blocks of 50 ms, a test that says "at height 4" has about 0.3 s before the first snapshot, at height 10.

| Test | What it took for granted | Fix |
|---|---|---|
| `TestCommandsRefuseTheDamagedDataOfAStoppedNode` | That its node takes no snapshot. It said so in `app.toml`, but the tests' flag overrides that, so it passed only if the node stopped below height 10. | It sets the flag. So does `TestNoStateIsExportedThatIsBehindCondemnedOrRefuted`, which had the same line. |
| `TestWhatIsSyncedHasItsNameSyncedToo` | The same. After a snapshot, the second start makes a table in the snapshots' list, which the SDK opens by itself. The test left out that database's journals, and not its tables. | It leaves out both. Snapshots can be made again, and a start drops them if their list is damaged. |
| `TestAnOutgoingStockValidatorStaysUntilTheNewSetHasItsLastBlock` | That it would freeze the heir in the one second between the swap and L. | The old validator waits in the swap's block until the heir is frozen. |
| `TestANodeJoinsAStalledChainAndSurvivesACrashJustAfter`, and the two `TestAJoinerOutlives…BeforeItsArchive` | That they would kill one of two validators within 50 ms of a commit. A little later the other has precommitted the next block, and cannot know that nobody committed it. So it rightly does not say that the chain has stalled, and the joiner is never ready. With the kill at any moment, 3 runs of 24 of the first hung, each with that precommit in the sign state. The other two were not seen to fail. | The validator is paused first, and killed once the other says that the chain has stalled. If that has precommitted, the paused one finishes the block. |
| `TestANodeThatIsAloneGoesOnThoughAClientAsksForABadOldState` | That only a client reads the block of the table that it damages. The next snapshot does too, and the test had to end before the node acted on that. The first guess was that a later block rebalances the tree onto it. But with blocks of a second it failed more often, and with no snapshots three nodes of three reached height 170. | It takes no snapshots. |
| `TestAThreadsStateFollowsWhateverItsNameIs` | That its goroutine stays on one thread. This is by reading: it never failed. | It locks the thread. |
| `TestARecoveryThatCouldLoseABlockOrForkIsRefused` | That its package had only just begun. It dated the stall from then, and the genesis from now, so on a slow run the genesis was late enough. A full run showed it. | Both count from the same moment. |

## What was left

A node that is alone condemns its state if a snapshot meets damage that no block needs, and then waits for a peer. It does not scrub for just that reason.

`TestAWrongExecutionsResultsAreNotServedAfterAStockBinarysRollback` failed once, with fourteen tests and a build on five cores. Its follower executed four blocks a second, and never became ready. That looks like the starved joiners of [H9](bug-H9-tests-on-a-noisy-host.md), and was not examined further.
