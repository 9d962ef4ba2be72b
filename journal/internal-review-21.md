# The twenty-first internal review: the promises, from outside

A reviewer who wrote none of the speed work recorded what clients sent and got back while nodes failed under load, and judged the records.
**Code 0 survived all that it is promised to, and no code was given for bytes that ran. One promise broke and was mended: that damage needs no operator.**
**The outside checker passed on mixed nodes, and on fast ones only in the last check, with eight cores.** Twice it stopped reading blocks, and only one of those is explained.

## Every run

Each had four cores, on a machine with a load average near 100. The load was 20 to 80 payments a second with bursts, beside the checker's own, so **none of this was at peak traffic.**
No scenario, seed or limit was changed. *Full* means `LARKSPURD_MEMPOOL_SIZE=300`. A yes is *orphaned* if its node went down before a block was seen to have it.
The slowest wait is in seconds, for the checker's wallets and for the rehearsal's. Most of the long ones span a stall or a cut that the scenario makes.

A is 5382b610. B is acbfeca7 with the change of 2373c732. C is 884b8c17 with that and the change of 7e07a573. D is 135af73a.

| Code | Scenario | Nodes | Yeses | Orphaned | Lost | Codes | Slowest | Verdict |
|---|---|---|---|---|---|---|---|---|
| A | `one-copy-left`, full | Fast | 3,492 | 2 | 0 | 125 | 19.7, 21.4 | Passed |
| A | `stalls-and-repairs` | Mixed | 992 | 47 | 0 | 31 | 22.2 | **Failed:** a damaged node would not start |
| A | Outside: `bad-disks` | Fast | | | | | | **Failed** likewise. The record stops short, and the checker failed it too. |
| B | `one-copy-left`, full | Standard | 3,089 | 83 | 0 | 116 | 31.4, 34.9 | Passed |
| B | Outside: `sets-at-the-handoff` | Mixed | 2,640 | | 0 | 0 | 24.1, 23.2 | Passed |
| C | `stalls-and-repairs` | Mixed | 3,141 | 135 | 0 | 89 | 22.2, 22.3 | Passed |
| C | Outside: `bad-disks` | Fast | 3,739 | | [0](#the-outside-checker-cannot-follow-a-short-memory) | 0 | The load's 2.3 | The audit passed. **The checker failed.** |
| C | `brief-cuts` | Fast | 3,989 | 0 | 0 | 103 | 24.6, 3.1 | Passed |
| C | `old-disks` | Fast | 3,973 | 0 | 0 | 62 | 2.5, 1.4 | Passed |
| C | `last-copy-skips` | Mixed | 3,783 | 28 | 0 | 101 | 32.8, 10.4 | Passed |
| D | Outside: `orphans` | Fast | 2,310 | | [39 async](#orphans-is-not-explained) | 0 | The load's 37.8 | The audit passed. **The checker failed.** |

Of the 22,459 yeses that `lab/review` recorded, blocks ran 22,313. Signers voided 7, and 139 came in the last 0.2 s of a record. None of its 627 codes was for bytes that ran.
It judged 26,573 lookups, 1,480 searches of a range and 23,178 queries. The stalest answer was 2.7 s old.

| | Promises |
|---|---|
| Held | Code 0 survives one node's being wiped, skipping blocks or vanishing, and the killing of a whole set that comes back (6.6). A code is final, and what was "not kept" never ran (6.5, 1.11). Results, events, lookups, searches, balances and sequences were true, whole and fresh (1.7, 1.9, 5.1). No saved payment waited 60 s (4.1). The audit's checks 1.1 to 6.9, as far as these scenarios reach them. |
| Broke, and mended | Damaged data is mended with no operator |
| Only touched | Proposers died and paused with no fork or double vote, but the waits in [Rounds](../node/internal/rounds/README.md) were not timed. The store was killed, crashed, rolled back and damaged, but held only 5 MB. |
| Unchecked | Faults at thousands of payments a second, and so the 45 s holds and 10,000 connections. Power cuts, CometBFT's mempool, stock nodes, sentries, seeds, liars, strangers, remote signers, contracts, the EVM, SDK 0.54 and 0.55, old homes, and more than one machine. Unordered, multisig and amino transactions. |

## A damaged `format.json` stopped a node for good

The fault `corrupt` flips bytes in half of a node's files. If it hit either copy of the format's mark, the node exited and told its operator to remove the file. That is older than the speed work (3e8c8f5b), and is in no release.
A damaged mark now counts as none, so the home is migrated again and marked anew (7e07a573). Trusting the other copy would be quicker, but the two differ after a backup is restored.
A whole copy that names a later format is still obeyed. The mark has no checksum, so damage that makes a higher digit of its 2 still stops the node.

## The outside checker cannot follow a short memory

`bad-disks` keeps 25 blocks, which fast nodes now make in 7 s. The checker reads blocks one at a time, from any node, dead ones included. It was 9.2 s behind at block 147, and never read another.
So it reported 2,423 lost transactions, 200 unsettled packets, 210 wrong balances and too little evidence.
All 3,739 transactions that it had a yes for are in the blocks that the rehearsal's observer recorded. **Its balances and packets after block 147 were not judged by other means.** The run was not repeated.
Any indexer that follows a pruning fast node has the same need: [keep more blocks](../node/internal/rounds/README.md#the-pause-between-blocks).

## `orphans` is not explained

The checker never read block L+1, which has 1,108 transactions and 3 MB of results, in the half minute before it was pruned. So it reported 1,209 lost transactions, 202 bad packets and 122 wrong balances. It does not log why a read fails.
The rehearsal's observer read that block at once. Its results, encoded again by the node's code, are JSON that the checker can digest.
The checker shared four cores with eleven nodes and three other chains, and ran up to 2.5 s late, so its limit of 5 s for a call is the likely cause. **That is not shown,** and the run was not repeated.

Of its 2,310 yeses, 2,271 are in the observer's blocks. **The other 39 were lost.** All were `broadcast_tx_async`, to old nodes or the gateway, within about 5 s of L. The whole old set was then killed for good, and every new node was killed or wiped before L+1.
An async yes rests on two nodes, and is promised to survive the loss of only one. So this is within [the promise](../docs/reference/transactions.md#code-0) if both were old, which was not checked. Near a handoff it would be safer to ask a new node for the receipt.

## The pool, by reading

- **An account could get stuck.** `queue.spend` took whatever a block ran to have used its sequence. An application may leave some transactions uncounted, as those that take a time for a nonce do.
  The account's next then stayed in proposals, where it could only fail without a fee, and kept the right one out. A test showed it proposed.
  The state is now read for each signer that has more waiting (2373c732). Settling took 1.6 µs a payment before, in one run, and a median of 1.8 in nine after, which ranged from 1.0 to 15 on busy cores.
- **Code 0's chain of predecessors holds.** A lane has no gap, and `place` reads the latest view under the lock. Before a block is settled, a predecessor that has run is only kept needlessly.
- **The shortcut for a full pool gives only errors.** Every code still comes from committed state and the index. A miss in the new index gives an ordered transaction an error, since a code needs the rival to be found.
- **Between a commit and its settling,** what has run is known from `Blocks`, a copy is found by the index, and a proposal settles first.
- A lone validator's code 0 from its own disk (0787c01d) is an exception to "two nodes have it", and is documented. Of the later decoding ahead, lazy branches and warming, only the last was read.

## Tests that were changed

**`TestAPeerCannotReviveWhatFailedBeforeANodeStarted/cometbft` failed once, most likely by its own fault.** It needs two transactions to share a block, and nothing made them.
If the first runs alone, a recheck drops the second, which then never fails in a block. Both are hasty calls, which promise nothing.
The first guess was a proposal between the two calls. Two runs that waited for the validator's vote between them still had both in one block, of round 1.
But the restarted peer checks its gossip only after its first block, and may propose 50 ms later. With room there for just one, three runs of four gave the symptom, and in each the payment ran after a top-up, so it was not lost.
The failed run's log has no blocks, so that cause is inferred. Now only one node can propose the two, once it has both. No assertion changed.

| Another's change | Verdict |
|---|---|
| `TestTheAnteHandlerIsNeverToldToLeaveOutAVerification` | Stricter about safety. No test now shows that a signature is verified outside the lock, which is a matter of speed. |
| `TestAnyApplicationIsSparedOnlyGoodSignatures` | Stricter: the same forgeries must give the SDK's results, both fresh and from memory, and those that succeed are named |
| The test of `WrapAnte` | Went with its subject. `WrapSigners` has its own. |
| `TestTheChainChangesHandsOnEitherKindOfNode` | As strict. It goes by the parts that a node has built, in both directions, and by two of them instead of one. |

## The check repeated on the final code

A second reviewer, who wrote none of the code, ran five scenarios on a7a03f58, once each and unchanged.
**All five passed, with no wrong answer, so the outside checker has now passed on fast nodes too. But `orphans` again lost transactions that had got code 0: 20, all async.**

| Scenario | Nodes | Cores | Yeses | Lost | Codes | Wrong answers | Slowest | Verdict |
|---|---|---|---|---|---|---|---|---|
| Outside: `orphans` | Fast | 8 | 2,438 | **20 async** | 0 | 0 | 36.0, 36.3 | Passed, since that checker only counts async losses |
| Outside: `bad-disks` | Fast | 8 | 4,691 | 0 | 0 | 0 | 2.0, 1.8 | Passed |
| `one-copy-left`, full | Standard | 4 | 3,421 | 0 | 130 | 0 | 30.0, 32.4 | Passed |
| `one-copy-left`, full | Fast | 4 | 3,288 | 0 | 83 | 0 | 26.9, 28.4 | Passed |
| `stalls-and-repairs` | Mixed | 4 | 3,264 | 0 | 120 | 0 | 21.4, 21.6 | Passed |

In the last three, 250 yeses outlived their node, signers voided 10, and 31 came due too late in a record to be judged. Every payment of the rehearsals' own loads was saved.
The load average was 30 to 80. What the first check left unchecked still is, **faults at peak traffic above all.**

### The 20 that were lost are within the promise

Each node's `data/accepted-txs` was copied once a second, and a second reader fetched all 313 blocks. None of the 20 is in a block.
**Each was in the logs of exactly two nodes, both old, until they were killed, and was never seen in a new node's.** Old nodes gave these yeses, 6 of them through the gateway, in the 8 s before, while the chain stood at L.
All four old nodes were then killed at once and never came back. None had said that it may leave.

[The promise](../docs/reference/transactions.md#code-0) for a receipt covers one node that is gone for good, or any number that come back. So it held, and no sync, commit, gRPC or REST yes was lost.
It is still a loss of what a client was told yes for, and it could be avoided: five new nodes were up, and L was known.
`Front.ask` keeps to the peer that last gave a receipt, whichever set that is in, and an old validator gives receipts until its release, which comes only after L+1. **That is not mended.**
A standard node's `broadcast_tx_sync` rests on the same receipt, so by reading it has the same gap. `orphans` was not run on standard nodes. [The page on trust](../docs/trust.md) names this limit for standard nodes, and not for a fast node's async.

This time the checker read L+1. Each new node served its 2.7 MB of results in 22 to 62 ms, byte for byte the same. That fits the guess that the checker was starved before, and does not prove it.
One blemish: 832 lookups by REST or gRPC got CometBFT's bare `height N is not available`, for a pruned block. That is no wrong answer, but it is not among the documented errors.

### Changed tests, judged by reading

| Change | Verdict |
|---|---|
| `TestAPeerCannotRevive...` (1a628973) | As strict. Only the setting up changed. The payment must still fail in a block, and gossip is on again before the stranger sends it. |
| The lock in `internal/fast/tree/mixed_test.go` | As strict. `afterPowerLoss` requires it. The copy can still fall within a checkpoint, and what is unsynced is still torn. The form without it was never committed. |
| `relayer.Rested` (8286e787) | Stricter. It adds a time to the old count of blocks, so a relayer can only sleep longer. A plan that has not switched has no switch time, and adds no sleep. |
| `TestOneKeyOfANewTypeDoesNotFreezeTheSet` | Stricter about freezing: it requires the exact set, no alarm and a later handoff. It no longer requires the key to be seated, [by design](families.md#new-types-of-key). |
| `TestAnIncomingValidatorRotates...`, `TestFailuresThatPayNothing...`, `...LinksNothingOfTheFastOne` | Stricter |
| The block gas meter in two tests, and 1 MiB in two | As strict. They state what was the default, and are the same on SDK 0.53. |
| The faulty oracle, the consensus log, the id 1.5 and the archive's wait | As strict. Honest nodes still refuse the bad extension, and no assertion or limit changed. Nothing tests a fractional id where CometBFT refuses one. |
| The provider's tests, moved | As strict. All 146 tests that `x/changeover` had before the move remain. The later SDKs run fewer, as their `lacks` say. |
| A fee payer in place of a missing key (23c44d62) | **Weaker on SDK 0.54 only.** `TestAProposerCannotLoseAPaymentByLeavingOutItsPredecessor` is about a failure before the sequence is looked at, and with its key the payment fails on the sequence. The other test is as strict. |
| The upgraded consumer's rewards (7baf3990) | Exact about what reaches the hub, but **no longer checks that a validator there gets its share.** `leaveCleanly` still does, for a consumer on SDK 0.53. |
