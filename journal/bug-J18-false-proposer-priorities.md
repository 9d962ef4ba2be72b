# J18. An RPC server could give false proposer priorities

**How it showed.** A server rotated the priorities, and the node would have refused the true proposer.

**Cause.** No hash covers them.

**The first fix** compared the servers, took their majority, and refused priorities that did not give the proposers named by the next two headers. It compared them at first by CometBFT's `ProposerPriorityHash`,
which covers little but the last one, and left out a server that had pruned the trusted block (`TestOneHonestServerShowsUpALieAboutAnyPriority`). An internal review then found three more holes:

- One validator that named another in its header made two heights unfit to join at. With equal powers its turn can follow every snapshot, and in a stall there is no later height (`TestAValidatorThatNamesAnotherCannotKeepANodeFromJoining`).
- If the set changed at those heights, the server's word was taken for each of them. They are now worked out from the first (`TestPrioritiesAreWorkedOutAcrossAChangeOfTheSet`).
- Priorities of any size and sum were taken. They must now be in range and centred, which is what stops the lie in `TestALieAboutPrioritiesThatShowsOnlyLaterIsRefused`. That stops no careful liar.

**The second fix.** If the order is true, a header of round 0 that names another is the doing of the validator whose turn it was. So an order is refuted once it must blame a third of the power, and less than a third cannot refute a true one.
Joining goes by that rule, and so does a running node, for every block. When its order is refuted it runs its peers' and servers' orders beside it. If it is refuted again while one of those stands, it writes that one into CometBFT's state, at a restart.
`TestANodeMendsAFalseOrderOfProposers` shows it on real nodes, and now on a validator. All four tests failed before.
A restart with another order may refuse the proposals in the consensus log, but the lock is [the guard's](bug-G1-lost-lock.md): a case of `TestValidatorsThatMendTheirDataDoNotCommitARivalBlock` does that to two locked validators.

With 100 validators, and a lie between the two smallest (`TestASmallLieIsRefutedInTime`; the last row is from a longer run):

| Share of the power moved | Blocks until refuted | Wrong proposers until then |
|---|---|---|
| 1/5 | 10 | 10 |
| 1/50 | 932 | 23 |
| 1/500 | 2,655 | 21 |
| 1/5,000 | 237,851 | 77 |

**Cost.** A restart. Two servers that differ hold a node up until a third is named. Two headers now seldom refute a lie on a large set, where a liar could anyway have fitted it to them.

**What is left.** A node believes a careful lie until it has been refuted twice. The count begins anew at each start, and needs the archive, complete. Nodes with a third of the power that share a false order defeat
the proposals that would show it up, in round 0 at least. By reading, a false order costs rounds and never safety. `TestACarefulLieAboutPrioritiesIsNeverBelieved` is marked as known.

**Why no node can know at once.** The priorities follow from every change of the set since they were last known, and those blocks may be pruned everywhere. What remains of them is the proposer of each header.
Take two chains that differ in one pruned block, in which a unit of power was with another validator. Their priorities then differ by that unit for good, and each is true of its own chain. With four validators they have the same sets and the same proposers
for the next 220,928 blocks, and then differ (`TestTwoTrueOrdersCanNameTheSameProposersForLong`). Let a node join the first, from servers that give the second's priorities. All that it can verify is as it would be on the second with honest servers, but for hashes of blocks that nobody has.
So it does the same in both: it believes the lie, or it cannot join an honest chain. The same holds of each block until the orders part, so no check of headers, however early or far back, closes the bug.

**What else was weighed.** Each needs new signed evidence, and none was built.

- Validators could sign their priorities, in a new message. Those that run stock CometBFT would not, nor would those that are down in a stall, and a node must be able to join both such chains. Where it may do without that word, whoever surrounds it withholds it.
- The module could keep the priorities in its state, under the app hash. But ABCI never shows them to an application, so on a running chain they would have to be seeded on some node's word, which the stock validators would sign unchecked. It would also be a change of consensus, with a write in every block.
- To ask peers too, or to try their orders from the first header that disagrees, adds words and no proof. It would halve the wait, but adopt an order that has stood fewer headers, and so let a stranger's cruder lie restart the node again and again.

**Later.** The module now [derives them](derived-priorities.md), and a joiner reads them from proven state. That entry has the limit which is left.

**Priorities that the node knew to be false** were served for good, for every height before it mended its order. That was found by reading, January 2027.
The archive now notes the height of each refutation, and `validators` gives -1 up to there. `TestANodeMendsAFalseOrderOfProposers` failed on that before.

**Calling them unknown from the start was tried,** by a proxy that gave -1 for every priority. A joiner with only that server stayed at `joining`, with `the proposer priorities are not centred on zero`, as 0.2.0 would.
An unmodified one would take the -1s for true. Once the old set has gone every server is a joiner, so that would harm each honest join, to guard against servers that all lie.

**The marked test** is `TestAJoinerServesNoPrioritiesThatItWasOnlyTold`. Validators' attestations are left to try.
