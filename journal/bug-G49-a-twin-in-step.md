# G49. A validator that comes back beside its spare does not always fall silent in time

Found by an internal tester.

**How it showed.** One of four validators was paused, or cut off, and a spare was given its key. When the first came back it signed at every height that it had missed, and then in step with the spare. The key was tombstoned within nine blocks.

**Cause.** The guard heeded only a signature later than its own last, and only once a tick. By then it had signed there too.

**Fix.** It is in `duplicate.go`.

- The guard looks for its key's votes in consensus before each vote.
- It compares its last signatures with the votes and commits that it sees. A second one at the same position, verified and with other sign bytes, has it withhold for five heights or until a block is 6 s late. Each counts once, so a replay does nothing.
  The node does not count as having forgotten: both nodes may see such a vote, and a key with a third of the power would then stall the chain.
- A node that falls silent gives its peers a second to answer. One that is catching up would otherwise pass two heights, and be sure again, before it had asked.

**What failed on the way.** With only that, the test on a network still failed in 3 runs of 13. The silent node decided one block before the spare's votes for it arrived, and took the spare to have stopped.
And a roll call takes 3 s, so a longer pause between blocks cleared it at any height, even after a restart: with 5 s between blocks, a node that was killed and restarted beside its spare was tombstoned too. So a vote that was signed since the node's start now holds it back for four heights, but never at a height that is late. Whatever stall ended before still ends.

**Tests.** `TestAValidatorThatHungFallsSilentBesideTheSpareThatHasItsKey`, and those in `twin_test.go`. All failed before, but for `TestOnlyASecondSignatureIsTakenForATwins`, which is of what must not silence a node.

**Cost.** A standby that is running takes over three blocks later, or once a block is late. Two nodes whose shared signer dates the same vote twice may both miss five blocks.

**A second attempt.** An internal tester cut off three small validators, gave their keys to spares, and healed the links just after the spares' first precommit. In 2 runs of 10 there was evidence of two precommits at a live height.
The returning node had signed where its spare had, and compared only at the next tick. It now compares, and steps aside, before each vote. It looks in the proposed block's last commit too, since consensus refuses a twin's vote where it holds the node's own.
`TestANodeStepsAsideBeforeItsNextVote` failed before. `TestANodeWithNoTwinVotesWhateverIsProposed` is of what must not silence a node. It costs the encoding of a few votes before each vote, and a check of a signature only where one differs.
**It did not close the hole.** The same case, on standard nodes, then had a key tombstoned in 2 runs of 14, against 2 of 8 before: too few to show any gain. Both were again precommits at the height after the spares' first. They were not traced, so it is only inferred that no vote of the twin had arrived.

**What remained after that.**

- A node may sign, at a decided height or a live one, before its twin's vote reaches it. No fix is possible: all that it sees is what it would see with no twin, when it must vote.
- A late block can clear a silent node while its twin still runs: 2 of 6 stalls of 5 s did, with no evidence. A twin that waits looks like one that has stopped, and the chain may need the key. This is unchanged.
- Both nodes may step aside, and may then begin again at one height. The first was seen, and the second is read from the code. No rule to break the tie was tried.

**Fixed on a moving chain by [leases](leases.md).** "No fix is possible" took the chain's rules as given. A node cannot know of a vote that has not reached it, but it does know of every block before the one that it votes on.
That entry has the limit that is left, and its proof.
