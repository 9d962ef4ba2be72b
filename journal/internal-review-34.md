# Internal review 34: the last changes before 0.4.0

The reviewer wrote none of the code that it read: the changes from e742b485 to b6a1f89d, and the three fixes of [the review before](internal-review-33.md).
It worked by reading, and ran one trial of the store. It ran no rehearsal and no guide, and repeated no figure.

## The manual, as an outsider

Before any code or journal, the reviewer read the README and sixteen pages of `docs/`, and took this from them.

1. **What it does.** A chain adds a module in one upgrade. Governance can then name new validators, who prove by heartbeats that they have synced, and the chain swaps the sets between two blocks. A courier takes the old set's last header to each counterparty.
2. **Which node.** Begin with the chain's own `start`. Take the standard node for protection against double-signing, stale answers and lost disks, and the fast one only if that falls behind at the peak load.
3. **What it risks.** A stall with no way back if a third of the new set fails after the swap. A fork by 22% of the stake during a plan. Validators with no stake. Old keys that matter for an unbonding period. And no outside audit or public chain.

All three proved right. This is what it could not tell, or got wrong.

| What | What became of it |
|---|---|
| The table of nodes gave ours only advantages in operation. That they can need an override after an outage, need `take-key` on a new disk, and refuse the latest state in a stall was three pages further on. | Now in the table, and the first in the README |
| It took "a few thousand" a second for what a standard node does. That needs the chunked store, which the table did not name. | Mended |
| Can an operator go back from our node to a stock one? | No test does. The page now says so. |
| "A quorum's word that there is none" did not say when a query waits. | Rewritten |
| The README recommends stock nodes, and every wait that it gives is of fast ones. | Reported |

## Found

No loss of data and no wrong answer was found. The first two follow from [V178's fix](bug-V178-a-chain-that-speeds-up.md). None of these was run.

| What | What became of it |
|---|---|
| Behind stock validators, a node that commits each block over 3 s after its decision now refuses every query of the latest state, after waiting up to 8.5 s. On a chain of slow blocks it used to answer some. Its `/status` does not show that throughout. | That is the price of the promise, since it holds no state that is new enough. Now in the manual. |
| On a chain with the usual 5 or 6 s between blocks, a remote signer is now asked to repeat its last signature in every pause, and no longer only in a stall. One that refuses will log that each time, and its validator vouches for nothing between blocks. | Now in the manual. Horcrux and hardware keys are untested. |
| [M130's rule](bug-M130-a-backdated-edit.md) goes by the block's time, which trails the clock by about a block, and by a whole stall in the first block after one. An edit in that block can still claim a listing of that span. | Left. It also needs the key of the newcomer's payee. |

## Held

- **[Old versions, tree by tree](old-versions-by-tree.md).** The last two versions are never evicted, and an eviction copies the view. So no checkpoint can be given a tree without its root, which it would save as empty.
  A replay is checked against the tree's hash. One that fails gives an error in `Get`, `Prove`, `Export` and an iterator's first step, and both users of iterators look at that. Snapshots have nodes of their own.
  In the trial, three readers checked values, proofs and whole scans of evicted versions, beside commits, a checkpoint every five, pruning and a close. All 360 runs passed, 60 of them under the race detector, and none reported damage. The trial was not kept, since its length depends on the scheduler.
- **Store queries with no lock** read only views and atomic pointers, as they already did on a standard node.
- **[The swarm's deliveries](serving-and-joining-at-scale.md).** Each chunk is verified before it is copied into a parcel. A receipt is made after the write, and booked after a sync, so a crash costs only fetching. Whether a chunk is wanted is asked again under the lock, so a change of target is safe. A prefetch is only advice.
- **V178 hangs nobody.** Every wait ends within 8.5 s. In a stall the refusal names the height to ask at, and a query at that height does not wait.
- **The envelope** has the five texts of 0.3.0, byte for byte. That release sends every grant whole, so it is safe to check each one.
- **The seam.** A daemon of 0.3.0 that lacks the import stops before it opens a home, and names the line. A node that is told to use IAVL refuses a home whose only state is chunked. The swarm's server is nil only on IAVL, and each use is guarded.
- **[A node's stop](bug-V211-a-pause-during-a-stop.md)** still gives up after 10 s of its own running. V212 has no test, and a signal can still be lost in the instant of `signal.Reset`.
- **[V206](bug-V206-recover-overlooked-the-last-block.md).** `/header` is not gated, and an answer with no header is refused before it is used. **[V207](bug-V207-a-query-gave-way-under-the-lock.md)** has no sibling: searches also give way, but one from within the process has no turn.

## The tests

No promise lost its test.

| Change | Verdict |
|---|---|
| A stock node's stop may end in `panic: leveldb: closed` (65a0482e). | **Looser,** in that one way. The panic must follow the closing of the block store, and have no code of ours in its stack. A notice is given before that, and nothing promises more of the SDK's own stop. Our nodes must still exit with 0. |
| `TestAStandardNodeListsAnAccountsPaymentsInOrder` has two minutes for each round, and not for all ten. | **Looser in time,** and changed after it had failed on crowded cores. Its load, restarts and assertions are the same, and no promise rests on that limit. |
| Two tests of faults reserve more cores in CI, after failing when the cores were asked for six times what they have. | Their limits are the same, but they meet less noise. |
| V178's marked test asks for what answers go by, and no longer for the node's standing. | Stricter: 3 s for 3.2, at three paces. A test on processes joins the two. |
| The guard's test networks close stray connections, and read a closed store as empty. | As strict. Real nodes have the first. The second acts only after a node's stop. |
| A pause waits until the process stands still. | Stricter |
| The tree's history keeps 2 + 200 versions for 200, and 2 + 25 for 50. | As exact, of a new rule. The last two versions' changes now come on top of the history's share. |
| The audit keeps running sums for its sample. | As strict. Answers are sorted by height, and postings are added before an answer can fail to decode. |
| The test of BBR moved, and two tests of `outcome` moved. | The first now covers both ends, and `SocketOf` keeps a test of its own. The others are the same. |
| The lab's proxy reads eight segments at once. | Delays and caps are the same. Up to eight segments that were due may now pass as a partition begins, where one could. |
| [K15](bug-K15-backlog.md) lost its mark and its row. | The test is stricter, since it must now pass. But no fix came with that, and its cause stands: three runs on fast cores passed. The limit is now on the courier's page. |
| K5's marked test goes on to four cores and then three, until a run fails. | It shows the bug on any machine, and still bears only lateness. It can no longer tell that five cores have been mended. |
| A late client's test slows its old validator to 500 ms a block, after failing on a busy host. | **Milder in its set-up.** The assertions are the same, and none is about the gate or the pace. |
| The archive's test nodes get the node's guard against a panic of CometBFT 0.40. Two tests reorder their set-up. | As strict |
