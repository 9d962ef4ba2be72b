# CI from one pool of cores

`.ci/run` took 45 minutes on 32 cores. It finished the linter and the Rust builds before any test, and then ran its targets, and the modules within them, one after another.
At most four networks ran at once, and one in `interop`. The aim was 20 minutes, with no test dropped or eased.

## What the tests cost

Each top-level test ran once as a process of its own, between 02325769 and ca1839c5. The figures come from four runs of different suites, on 24 or 4 cores of a 32-core
machine that was also compiling for others, with a load average of 50 to 230. So they are probably high. CPU time is that of the process and of the descendants that it waited for.

| | Wall seconds, added up | CPU seconds |
|---|---|---|
| `e2e` | 1,918 | 4,074 |
| Unit tests of package `node` | 4,496 | 2,327 |
| The other unit tests | 3,506 | 1,863 |
| `interop` | 652 | 1,387 |
| `lint`, with an empty cache | 576 | 1,384 |
| `guides` and `browser` | 343 | 796 |
| `race`, `adoption`, `spec` and `alerts` | 569 | 266 |
| Compiling and linking in a fresh clone, with 121 test binaries | | 2,431 |
| **In all** | | **14,500** |

That is a floor of **7.6 minutes on 32 cores**, so 45 minutes kept about five of them busy. The cores were the waste, and not the tests. No single test comes near the floor:

| Longest | Wall | CPU |
|---|---|---|
| `TestLateLinksNeedTheArchive` | 263 s | 942 s |
| `hermes.test.js`, in a run that failed and so waited out its two minutes of draining | 224 s | 526 s |
| `TestARehearsalFailsAChainOnWhichNoPaymentSucceedsAfterTheSwitch` | 223 s | 368 s |
| `TestTheGuidesLeadThroughAChangeover` | 183 s | 428 s |
| `TestAgainstTheRealHub` | 166 s | 264 s |
| `TestBlockSyncKeepsItsPeersWhileItExecutesBlocks`, the longest unit test | 162 s | 35 s |

## What was built

[`lab/ci`](../lab/ci) links each test binary once, and runs jobs longest first. A test takes 1.5 times the cores that it used on average, and at least half a core.
Builds and the linter run at a low priority, in that slack. Nothing more starts while the cores are over 80% busy, whoever is using them. Nothing is retried.
The weights add up to 18,600 core-seconds. With the builds that predicts **about 11 minutes** on 32 idle cores. 

| Whole runs, in a fresh clone | Took | |
|---|---|---|
| 2e5e2ac2, beside eight other builds and test runs | Stopped after 16 minutes | The load average was 400, and only 190 jobs had ended: the runner starts none while the cores are busy. |
| 1a8d282b, on a machine that was nearly idle | **680 s**, with 15,303 s of CPU | 2,010 passed and 3 failed: a file's format, and two real faults of that day's changes. f060093 took 2,800 s. |
| cb04bc0b, likewise | **672 s**, with 14,184 s of CPU | All 2,041 passed. |
| 99aa2b87, likewise | 591 s, with 12,076 s of CPU | One failed, when a package's plain and race tests ran at once. A request for more ports than exist locked all of them before it failed. It is now refused first. |

| Option | Figures | Verdict |
|---|---|---|
| One pool, by measured weights | On the 24 shared cores, 1,596 tests (`race`, and all unit tests but `node`'s) took 436 s with their builds | **Chosen** |
| `make -j`, and `go test` as it is | Not run. Each package would start 32 parallel tests, knowing nothing of the others, and fault tests fail on crowded cores | No |
| Pin each test to cores of its own | Not run. The 261 tests of `node` use half a core on average, in bursts, so whole cores would double their share and cap their peaks | No |
| Every test in its own process | The audit's tests, for one, share records that are read once | Only in packages that take over 20 s, and in those that the table does not know. 72 run whole |
| Keep the tools for each user, by version and source | Building them took 5 min 45 s, and 44 minutes of CPU. A fresh clone now copies four files | **Chosen.** By itself it saves those minutes in each fresh clone |
| `-trimpath`, so that Go's cache serves any folder | Not run. Dependencies are already shared, and a fresh clone compiled the library in 41 s. Everyone else's cache would be rebuilt once, and no longer shared with plain `go test` | No |
| Move long waits onto `testing/synctest` | The longest unit tests wait on real sockets or processes, which a bubble cannot hold. One that only waits takes half a core of the pool, so removing a wait of 60 s gains one second of a run | **Not done** |
| The race detector | 22 packages link nothing of the SDK. Their 121 tests cost 121 s of CPU, and 296 s to compile the first time. It found nothing | **Chosen** for those. The rest would need the SDK built twice |
| Type-check the JavaScript | One complaint, about two versions of CosmJS that are mixed on purpose | **Chosen** |

## Wrong guesses

- Compiling the library first was not enough. Several commands then each compiled `lab` for themselves, so each module now has one such step.
- The first measure of crowding counted all the kernel's time. Builds at a low priority spend much of it, so it is now shared out between the priorities.
- Linking every test binary at the start put 8 GB on the disk. A package is now linked when its turn comes, and its binary removed when its tests have passed.

## Two failures, neither of them the test's fault

**A node with one peer could wait for ever to commit a block.** `TestNextValidatorsBehindTheirSentriesGetPastTheLastBlockAcrossAStockNode` failed once in the pool, and then in 3 of 368 runs,
24 or 40 at a time on four cores. In the two that were read, the node was in its commit step with none of the block's one part, and its only peer had noted that part as delivered.
CometBFT's catch-up notes a part after sending it. So a part that comes too early, and is discarded, can be noted after the node's one request for it. That order is inferred from the code, and was not traced.
Only a next validator, at a last block, asked again. Now every node does, at any height, after a second with no progress.
`TestANodeThatLosesAPartOfADecidedBlockAsksForItAgain` failed before that and passes now. The first test then passed 320 runs of 320 in the same crowd, which at that rate is weak evidence alone.

**Hermes has no headroom on a node that answers only once a transaction is committed.** `hermes.test.js` failed its one run, at 06335f26, with 116 packets not cleared.
Hermes has one thread for each chain, for queries and broadcasts alike. Each of its 118 broadcasts to our chain took a median of 0.88 s, and they came one a block. To the stock chains they took 0.02 and 0.04 s.
Its clearings, which are due every four seconds, queued behind those and fell 80 blocks behind. The test is unchanged, and the runner does not mend this.
