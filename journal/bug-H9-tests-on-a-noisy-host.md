# H9. Tests that could fail a correct product on a noisy host

**Found by** CI, 10 January. `TestAQuorumThatLosesItsLogsInALaterRoundFindsThatAgain` failed once, and its log was lost. So **the cause below is sufficient, and not proven to be that run's.**

## The signing guard's test networks could lose a link for good

**What did not reproduce it.** Each row ran 20 to 32 copies at once on four cores.

| Disturbance | Runs | Failures |
|---|---|---|
| The whole process paused at random, for up to 1.5 s | 156 | 0 |
| Each node's start delayed by up to 5 s, and its signatures and messages by up to 1.5 s | 243 | 0 |
| Starts delayed by up to 25 s, signatures by up to 5 s, and pauses of up to 2 s | 130 | 0 |

**Wrong guesses.** The test waits for only two of its four keys, but the precommit of one needs the prevotes of the other two. Its timers of one second only end rounds in which no proposal can arrive. Nor did reading find an order of events in which the guard stalls or signs twice.

**Cause.** Every node of these networks dials every other. If [two dial each other at once](dialling-at-once.md), CometBFT can lose track of their link for good. A real node closes such a connection, and the tests' nodes lacked that part.
Most tests get by, since a third node passes the votes on. In this one the third nodes drop the last round's prevotes on purpose, so it needs the direct link.

| With one link struck from a switch's list, as the race does | Runs | Failures |
|---|---|---|
| Before | 4 | 4, in the set-up |
| With `dial.Strays`, as on a real node | 4 | 0 |

The race is rare: 1,200 starts of four nodes did not show it.

**Also mended there.**

- A stop slept for a second, in the hope that CometBFT's gossip routines would end before their stores closed. One that was later would panic. A closed store now reads as empty.
- A wait that fails prints each node's round and votes.

## The node's tests

- **SIGSTOP takes effect later than `kill` returns.** One thread must take the signal first, and on crowded cores the others run on meanwhile. Some forty places took the node for paused at once. They now wait until the kernel says so.
- **`TestAStandardNodeListsAnAccountsPaymentsInOrder`** gave ten rounds, with their restarts, the two minutes that any one wait has. It usually takes one minute, and failed four runs of four on crowded cores. The limit is there to end a round that can never finish, so each round now has it.
- **The SDK's own `start` can panic as it stops,** with `leveldb: closed`, if a snapshot is under way. Ours [was mended](bug-T28-stopped-during-a-snapshot.md), and the audit holds no such panic against a stock node, but the tests' `stop` demanded exit code 0 of every kind. With a snapshot every ten blocks, that failed `TestAStockValidatorThatIsNeededSignsUntilItIsShed` once.
  A stock node is now excused that one panic, if its stop had come to the stores and no code of ours is in the stack. To wait for the snapshot would have left CometBFT's gossip more time to meet a closed store.

## A sweep with pauses

Every test of `node` ran once, nine at a time on four cores beside builds, and each was paused at random for up to a second. Five more failed, all among the heaviest, when the cores were asked for about six times what they have.
In four, a joiner could not keep up with the chain. In `TestValidatorsThatCrashKeepTheirLocksOrDoNotVote`, a block took 2 s in place of 0.3, and the set-up's first round decided nothing. Alone on those cores, and still paused, each passed. Two of them start 10 and 20 processes at once, and now reserve more cores in `lab/ci/costs.tsv`.

The same sweep of the archive's tests found [V213](bug-V213-packets-before-the-first-block.md).

**Left.** `TestALateClientCrossesAHandoffThatEveryStockNodeHasPruned` was seen to fail once at a load of 200, and passed 24 paused runs of 24. Both of its nodes are stock, so neither closes a stray connection. [Its cause was found later](the-long-checks-for-0.4.0.md#what-the-race-detector-found).

CometBFT's `Connect2Switches` panics if its handshake takes a second, and six packages' tests use it. That happened once in some 350 paused runs of such packages and others.

**A false lead.** Three tests first failed because the sweep's own SIGCONT woke nodes that they had paused.
