# G49. A validator that came back beside its spare never fell silent

Found by an internal tester.

**How it showed.** One of four validators was paused, or cut off, and a spare was given its key. When the first came back it signed at every height that it had missed, and then in step with the spare. The key was tombstoned within nine blocks.

**Cause.** The guard heeded only a signature later than its own last, and only once a tick. By then it had signed there too.

**Fix.** It is in `twin.go`.

- The guard looks for its key's votes in consensus before each vote.
- It compares its last signatures with the votes and commits that it sees. A second one at the same position, verified and with other sign bytes, has it withhold for five heights or until a block is 6 s late. Each counts once, so a replay does nothing.
  The node does not count as having forgotten: both nodes may see such a vote, and a key with a third of the power would then stall the chain.
- A node that falls silent gives its peers a second to answer. One that is catching up would otherwise pass two heights, and be sure again, before it had asked.

**What failed on the way.** With only that, the test on a network still failed in 3 runs of 13. The silent node decided one block before the spare's votes for it arrived, and took the spare to have stopped.
And a roll call takes 3 s, so a longer pause between blocks cleared it at any height, even after a restart: with 5 s between blocks, a node that was killed and restarted beside its spare was tombstoned too. So a vote that was signed since the node's start now holds it back for four heights, but never at a height that is late. Whatever stall ended before still ends.

**Tests.** `TestAValidatorThatHungFallsSilentBesideTheSpareThatHasItsKey`, and those in `twin_test.go`. All failed before, but for `TestOnlyASecondSignatureIsTakenForATwins`, which is of what must not silence a node.

**Cost.** A standby that is running takes over three blocks later, or once a block is late. Two nodes whose shared signer dates the same vote twice may both miss five blocks.

**Limit.** A node that comes back may sign at a decided height before the spare's vote there reaches it. Only a peer that is as far behind would be sent that vote. No node can know of a signature that it has not been sent.
