# The fourteenth internal review: breaking the fixes

## Joining

**Attacked.** The verification that took the place of CometBFT's light client, line by line against that client. By reading: `admit`, the archive's use of RPC servers, the fetched genesis file, the consensus parameters, inventories and changesets.

**Broke, and was mended.**

- Validators who had left could fork a joiner although an honest server was running, in ways that CometBFT's client refuses: see [J1](bug-J1-a-false-chain.md).
- A search for a handoff that was cut short began again from nothing, and a server that was named twice with another between counted twice.
- A server's answer to a search could take a hundred times its size in memory: [J22](bug-J22-countless-empty-results.md).
- The servers' denial of a packet counted while the peer that had given the blocks was away: [J16](bug-J16-behind-stock-peers.md).

**Held,** by reading. Every step upwards is CometBFT's `light.Verify`, with its trusting period and its third of the power. A server's word for the time can only make trust expire sooner.
The walk downwards ends at a block that a trusted hash names. The three blocks that a state is read from are linked by their hashes.

**Left.** CometBFT's client needs a second server to agree, and ours does not if all others are down: that is the price of [J3](bug-J3-a-server-that-is-down.md). It sends no evidence of a fork.
Before the last check, a fork by validators who have left can still cost a download. A peer can give a send a false transaction up to one stretch above the lowest header, and not only below it.

**The changed tests** are as strict as before. That of J17 now allows no listed peer at all. That of J13 checks that the send is found, where it was refused. The two of a joiner with no archive
only close a new way of getting one. J12's has a shorter turn, and the same limits. The other given tests assert what they did.

## The module and its wiring

**What broke, and was mended.**

- [M3](bug-M3-first-proposers.md)'s fix let a few tiny validators keep the gate shut, by missing commits in turns.
- [M9](bug-M9-old-heartbeats.md)'s fix read a map in each block of a plan, to which the SDK's own `start` writes.
- [M6](bug-M6-liability.md)'s fix did not cover a changeover of an earlier release, and the doctor did not know of its new refusal.
- By reading, a rehearsal's trial of a daemon gave its block a hash of zeros, on which [A2](bug-A2-other-set.md)'s check logs an alarm. That would have been shown as the reason for any later failure. It now gives the true hash.

**What held, by reading.** The heights of a hold against x/evidence's and x/staking's own, but for [a hold that spans the upgrade](bug-M1-held-stake.md). The header's hash in an upgrade, after an export, in optimistic execution and in a rehearsal's fork.
Shedding in place of a stall, the bound on patience, the test for a halt on slow chains, the export's choice of set, and making room for heartbeats. Nothing new in a block depends on a map's order or on a node's own state. On real nodes, a daemon was rehearsed on its own genesis and then on a fork of its state, and changed hands both times.

**The tests.** The given ones are in the tree unchanged. The doctor's part of M7 now has tests. Of those that were changed, `chain_test.go` is stricter, since each block now has the true hash.
`depinject_test.go` only gives its application an authority that can act. In `proposals_test.go` one case asserted K11 itself, and the heedless cases assert what they did, after a rejection; a new test covers them before one.

## The fast node

**Attacked.** What stays in the pool after a block, the log, `Vet`, heavy transactions and the locks of a simulation. The tests of `node/fast/...` passed with `-race`.

**Broke, and was mended.**

- The fix of [F6](bug-F6-no-block-gas.md) kept a payment that an honest block had failed, and a proposer could still erase one.
- A deadline between two blocks got past the fix of [F2](bug-F2-two-classes.md).
- A kill before the log's next sync still revived a failed payment: [F8](bug-F8-stale-log.md).
- Many heavy transactions, or a few that old homes refuse, still filled the pool: [F5](bug-F5-no-block-takes-it.md), [F3](bug-F3-large-transaction.md).

**Held,** by reading. Nothing rests on less than a whole hash. A simulation lets go of its lock at its last use of BaseApp's own state. If a block that is executed early undoes the move of that state, the simulation holds the lock to its end, which is slow but safe.
Only Larkspur installs `Ordinary`, and a test on real nodes now checks that it has its shortcut. The CosmWasm chain and the other variants never had more than the bank's, which needs no `fastexec.Ante`.

**Left,** with marked tests: F8 for a node that skips blocks, and [F15](bug-F15-predecessor-in-the-log.md) for a predecessor that is elsewhere. F13 and F14 were not looked at.

**The changed tests** are as strict as before. A keeper on a store that is not mounted panics as a nil one did. The tests of F1 need `NoPadding` off for their pair, and the rest differ only in their setup, or in the type of an ID.

## The signing guard, the hold and the consensus log

**Broke, and was mended.** The first three were shown on real nodes.

- The guard's lock stalled a quorum that had lost nothing but one validator's disk, or two databases: [G17](bug-G17-stranded-lock.md). A part of that is still open.
- A restart let a remote signer on a new machine vote without its lock, uncounted: [G19](bug-G19-false-adoption.md).
- The hold for a third stalled for good a new set that started at L behind sentries which a stock node joined: [G20](bug-G20-held-sentries.md).
- Every override gave up the key's lock: [G21](bug-G21-override-drops-lock.md).

**Broke, and is open.** G2's fix makes one remote signer that has lost its machine wait for an override: [G18](bug-G18-no-warrant.md). And its count [can still miss a key](bug-G22-forgot-and-left.md).

**Held,** by reading, beside CometBFT 0.38's state machine. The guard releases a lock on just the quorums that consensus would, and a precommit for nil never erases one. A kill between a signature and the lock's write
leaves the precommit in the sign state and its backup. The guard's own precommit for nil only makes the signer refuse a later one. Neither an equivocator's votes nor the node's own late one get past the hold.
A stranger's bytes that the log's mending takes for records can at worst cost the replay, which the guard's lock makes good. No tool of the lab starts a validator from a copy of `last_signatures.json`.

**The tests.** The given ones assert what they did. `TestAStrangerCannotDelayAVote` is as strict for all that a stranger can replay, but a validator's own word that it forgot at this height, which must count.
The log's test now demands that every other record is kept, where it demanded that the whole log be refused. The audit's wider excuse is just the stall that the hold now causes.

**A second look, at those mends.** By reading, G17's write to the round state is made under consensus's own lock, and changes only what is proposed: every prevote still passes the guard's lock, and the next height clears it.
Its two tests passed with the race detector. Two fast nodes with damaged states proposed their block again, in two trials of two. Twelve copies of the wiped validator's test, at once on four cores with the race detector,
resumed in 19 to 39 s, always at the first turn of the validator that had the block: the order of proposers sets the time. The search of the log stopped too soon, and [G22](bug-G22-forgot-and-left.md) is mostly mended.
[G23](bug-G23-two-locks.md) is open. G19, G20 and G21 held, by reading.

## Couriers and the operator's tool

**Attacked.** The budgets and their last resort, as a stranger and as an endpoint of either chain; the search for a path; the cache of events. By reading: batches, delays, closed channels, and the checks of a proposal.

**Broke, and was mended.**

- An endpoint of the followed chain could spend every budget on true headers that no client needed, and so stop L on every link: [C19](bug-C19-a-longer-way.md). The fix of C9 had opened that to clients of any trust level.
- A liar could have honest endpoints charged for the provider's messages: [C20](bug-C20-sending-alone-was-pinned.md).
- The bound on events was for each route, which an endpoint can make up: [C21](bug-C21-events-of-many-routes.md).
- The doctor now reads a wasm client's height: [K4](bug-K4-the-doctors-blind-spots.md).

**Broke, and is open,** each with a marked test: [C22](bug-C22-a-modest-account.md), [C23](bug-C23-clients-behind-a-strangers.md), [C24](bug-C24-hidden-evidence.md), [C25](bug-C25-an-innocent-sender-shunned.md) and [K13](bug-K13-hermes-alone.md).

**Held,** by reading. No transaction is signed outside a budget, and a false sequence or simulation gets none past one. An oversized message holds up only its lane and its sender. A channel is not closed over an acknowledgement that exists.

**Left,** with no test. A stranger's client that always fails makes the feed change its endpoint.

**The changed tests** are as strict as before. `TestABusyLaneDoesNotStarveAQuietOne` had required C4's bug, and still shows that the busy lane gets no second turn. `TestPlan` only gained an empty field.
The given tests assert what they did, and C10's more. C14's has its setup in a helper.
A second reading found the three tests that this review adapted in `lastresort_test.go` as strict as before, but for two points: `TestAStepIsChargedToTheEndpointThatItRead` had stopped requiring that the liar's own budget is charged, which is restored, and `TestDutiesHaveACommonBudgetAndThenOneForEachEndpoint` now expects one refusal before the last resort pays, rightly, since paying at once was [C20](bug-C20-sending-alone-was-pinned.md).

**A second look, at C19 to C21.** The pairs were not closed: a turn took the time and a client's place from any endpoint's survey ([C27](bug-C27-a-liars-survey.md)). And the turns of several links could cancel ([C26](bug-C26-turns-that-cancel.md)). Both are mended, with tests that failed before.
The rest held, by reading. A forged tip gets at most one needless header from the common budget before the feed leaves its endpoint. The turns reach every pair. A step that began before a refusal has no last resort, and what an earlier step read leads to nothing that an honest simulation lets pass.
The bound on events counts every field whose size an endpoint chooses. A liar can push true events out of the shared memory, which costs searches.
C22, C24 and C25 have since been fixed, and most of C23.

## Storage and healing

Each repair was read against one rule: a node removes only what it made, only once a verified replacement is in hand, and never starts from genesis over a sound state.

**Held, by reading:** the notes of what was synced, the dropping of half a commit, the shelf's last results, the snapshot's pin, and the wrapper of wasmvm.

**Broke, and was mended:** sound data was not always taken back ([T6](bug-T6-given-up-too-soon.md)). The default pruning's versions were discarded ([T15](bug-T15-three-small-ones.md)). A store was given up for a manifest ([T16](bug-T16-given-up-for-a-manifest.md)).
A chain's only node stopped for one bad old block, and a damaged one started from genesis with no peer ([T17](bug-T17-genesis-for-nothing.md)). The cut of a torn journal was not synced, which was found by reading, and has no test.

**Still open:** four limits that had no test are now [T18](bug-T18-a-bad-block-that-is-read.md), [T19](bug-T19-linked-databases.md), [T20](bug-T20-no-word-of-the-binary.md) and [T21](bug-T21-unguarded-wasmvm.md).

**Changed tests.** The replacement of `TestAHalfWrittenCompiledContractChangesNoResult` was not as strict: it only looked for a file, called no contract, and ran only in `make wasmd`. The test again calls a contract whose module is whole, empty or half there, now left so before the start.
Its first form is T21's. The other tests of this area assert what they did when they showed their bugs.

**A second look, at those mends,** for a kill at each step of copying, setting aside, shelving and taking back. Three ways to lose data were shown by tests, and mended: a second repair ([T23](bug-T23-the-second-repair.md)),
a taking back that left the evidence and the indexes ([T24](bug-T24-taken-back-in-part.md)), and T16 on a damaged node ([T25](bug-T25-a-damaged-nodes-sound-store.md)). By reading, a chunked node whose `application.db` was a link could give up its data and not take it back, which went with T19.
**Held,** by reading: the copy's draft, its return after a kill, the shelf's names, the running program, and the consensus log, sign state and pending transactions, which no repair touches.
**Left:** with `min-retain-blocks = 0` a shelved state stays as long as its blocks do, which is for good. A node that has never saved an anchor starts from genesis without waiting for a peer, and keeps its files.

## When a node answers

**Attacked.** The rule for the latest state, the node's reckoning of the validators' clocks, the lists of methods that pass the gate, the public websocket, the index's note, and stopping.

**Broke, and was mended.**

- A steady delay was taken for a fast clock: [V10](bug-V10-steady-delay.md). It needed no neighbour, by reading: peers are asked their height each second, so an old answer by a slow link passes for a prompt one.
- A node whose `timeout_commit` was not the validators' refused for much of each block of a healthy chain, or would have answered for too long when cut off: [V12](bug-V12-the-nodes-own-pause.md).
- A websocket could bring a transaction to a node that was stopping ([V6](bug-V6-nothing-passed-on.md)), and floods of pings and pongs cost their sender nothing ([J14](bug-J14-idle-websocket.md)).
- One gRPC method still refused a query at a given height: [V9](bug-V9-the-past-over-grpc.md).

**Held.** On a chain of 6 s blocks, nodes with the same setting refused nothing in 19 blocks. With every validator down, `changeover status` and `doctor` worked, also through a node that was restarted in the stall, and the chain then resumed.
By reading: a validator that has helped to decide a block cannot call its height undecided, and a public websocket's calls, turns and subscriptions end with it.

**Left.** [V11](bug-V11-slow-clock-and-delay.md). The tools read a cut-off endpoint's last state as they would a stalled chain's: they name its height, and say only after 30 s that there has been no block.
They cannot read a node that has no peer at all. After a start a node refuses until it has seen two blocks, which takes over a minute if they are 30 s apart.

**The changed tests** are as strict as before. Each row of `TestCaughtUp` that answered from an old block now needs calls, and the rows that went were of timers that are gone. The given tests assert what they did.

## Joining and the module, a second time

**Attacked.** What the two reviews above had mended, and what they had left.

**Broke, and was mended.** Each has a test that failed before.

- One lying server could give a joiner a false order of proposers beside two honest ones: [J18](bug-J18-false-proposer-priorities.md), whose rest stays open.
- With a long `heartbeat_life`, a few tiny validators could still keep the gate shut: [M3](bug-M3-first-proposers.md).
- A hold that spans the upgrade slashed stake that had left before the offence: [M1](bug-M1-held-stake.md).
- Services that were registered after `Load` escaped [M6](bug-M6-liability.md)'s guard.

The doctor now also knows [spent consumers](bug-M13-small-things.md), and says what to do when the gate waits for an upgrade.

**Held,** by reading: waiting for every server, the hearing of witnesses, and `admit`'s count of values. No way was found for one liar to have a false app hash taken beside an honest server that shows a block after the fork, nor to cause a panic.

**Outside [the assumptions](../docs/trust.md#assumptions).** A joiner can be forked if all its honest servers are down, or if two liars prove an answer and the honest one can prove nothing. Both need signatures on a false block from a third
of a set that is still within its trusting period. So does any fork of which evidence could be sent.

**Open,** each with a marked test: [J23](bug-J23-a-server-that-never-denies.md) and [J24](bug-J24-a-made-up-transaction.md).

## The laboratory and its audit

**Attacked.** Every place where a rehearsal removes or writes a file, by reading. Doctored records against the fixes of U4 and A3, and the other verbs of faults against that of U1.

**Broke, and was mended.**

- A rehearsal wrote over the user's `report.json` or `endpoints.json` in OUT, and added to their logs (A1).
- A quorum of the old set's precommits above L passed, if nobody had fetched its header (U4).
- A team's message that began to fail at the handoff passed, if it succeeded once after it (A3).

**Held.** Nothing in HOME is written, linked or removed, and a daemon is never given the user's `HOME`. No other verb outlasts its `for`.
The stricter checks raised no false alarm in a rehearsal of 21 processes on two cores, with a rolling restart, a pause, a partition and a wipe. The test of losses of power passed four times out of four there, with both seeds.

**The changed tests.** The given ones assert what they did. "It is slowed" now asks for more. Three doctorings trip a second check, which they truly break, and `editResults` edits every copy so that a doctoring breaks only what it means to.
The excuse at L was widened with K6, and is still tested on both sides of a third. Of the six tests that had been made milder, [four are as strict as the promises, and two are not](bug-K14-milder-tests.md).

## The audit and the module, once more

**Attacked.** The reviewers' own mends of A1, U4 and A3 in the laboratory, and of M1, M3, M6 and M13 in the module.

**Broke, and was mended.** A team's message that failed once before L, and nine times in ten after it, passed the audit (A3).

**Held,** by reading: the others. Tried on paper were a hold that ends in the upgrade's first block, or is exported; the longest `shed_after`, which overflows nothing; precommits of a retired set that still has some seats; and a link in the place of a file that a run writes.

## The fast node, once more

**Attacked,** by reading: the reviewer's own mends of F2, F3, F5, F6 and F8.

**Broke, and was mended.** A pool judged whether a payment had failed in its turn by its own entries alone. If the block had a rival of its predecessor, the payment stayed though it had failed for its fee, and took effect after a top-up.
The turn is now worked out backwards from the state, over all that the block ran. `TestAPaymentThatFailsInItsTurnIsNotTriedAgainThoughItsPredecessorWasNeverHere` failed before.
A start also took a block that it could not read for an empty one, which [now strikes out the log](bug-F8-stale-log.md).

**Held.** A tombstone followed by the same transaction; a rewrite of the log beside a block; `Vet` at the block's time; the count of heavy entries as lanes are cut.

## What a node answers, a second time

**Attacked.** The mends of [V10](bug-V10-steady-delay.md) and [V12](bug-V12-the-nodes-own-pause.md), by reading and with the clock's tests.

**Broke, and was mended.** Each has a test that fails without its mend.

- The last server to answer had the say on the time, so one with a slow clock excused a steady delay beside an honest one. The latest time that any tells now counts (`TestOneServersTimeNeitherExcusesADelayNorSilencesANodeBesideAnHonestOne`).
- A node with a slow clock and no server put a link that had become slow down to its clock, since on such a link its peers' reports still seem fresh. It now needs [a prompt echo](bug-V11-slow-clock-and-delay.md).
- On a chain that makes no empty blocks, sixteen idle spells were taken for its pace, so a node that was cut off answered for a whole spell.

**Held.** A slow answer from a server can only make a node excuse less. One quick block, a stall and a jump of the validators' clocks each leave the pace as it was.

**A cost that was not recorded,** by reading. Nodes that name only each other as servers, and all sleep through a setting back of the validators' clocks, keep telling each other the old lead. They refuse until they are restarted.
