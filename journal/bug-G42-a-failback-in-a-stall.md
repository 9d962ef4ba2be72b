# G42. A node that takes over from a standby during a stall is not heard

Found by an internal tester of [G39's fix](bug-G39-a-standby-took-the-warrant.md), whose journal had admitted it by reading.

**How it showed.** One of four validators was down. Another had failed over to its standby, which prevoted while a third was being restarted. It then failed back. No block came until the standby was started again, and the first node showed no cause.

**Cause.** The restarted validator counts only calls and votes that were signed since its start. The prevote is older, and the calls are under a warrant that has been replaced. The signer has voted at the undecided height, so it can give no other.
By reading, it is the same if the standby's warrant is for the last decided height: a height has room for one.

**What was done.** The node shows the cause `replaced_warrant`, which the alert and the doctor report, if the block is late and either it finds no quorum or another validator is asking who is there (`TestANodeThatIsNotHeardInAStallSaysWhy`, which failed before).
The log then says `withholding signatures` even if the node is free to sign. [The guard's page](../docs/reference/signing-guard.md#why-it-withholds) says what to do.

**Fixed if the key's last signature is the round's prevote.** A node that is cleared, and sees that a validator in doubt would have its quorum if it heard this one, waits for 15 s and precommits for nothing. That is always safe, and the other counts it as a fresh vote.
`TestAStallEndsThoughAValidatorFailsBackInIt` is the case as it was found, on real nodes. It and `TestANodeThatIsNotHeardVotesAfreshForOneThatWaits` failed before. `TestTheRoundsPrecommitIsNotGivenUpInVain` has the limits.

**Fixed if nobody else is in doubt, and the node has been shown a recent signature of the standby's.** Nobody heard its question, so it found no quorum. But its word that it forgot is noted and passed on under any warrant. Once the block is late, validators now answer such a word as they would a question,
and nodes pass on that key's last signature with it. So it is cleared on the same evidence as any other key (`TestANodeThatHasForgottenIsAnsweredThoughItsWarrantIsReplaced`, which failed before, and runs no network). That was safe only with [G44](bug-G44-a-word-taken-back-by-another-node.md) fixed.

**Cost.** A round. Validators renew their calls each second at a late height at which any has said that it forgot. No message has changed.

**Fixed if the key has precommitted,** by [a warrant in the place of the next round's proposal](bug-G18-no-warrant.md). `TestANodeThatTakesOverInAStallIsHeard` was marked, and passes. It is not asked for while the lease's holder is heard, or a standby would take the warrant from a node that works.

**What stayed open.** In the middle of a round, a node is not answered that has forgotten nothing, unless another validator asks (`TestANodeThatHasForgottenNothingIsAnsweredThoughItsWarrantIsReplaced`, marked as expected to fail).
Only a new signature tells the node from a thief of its revoked p2p key, and the signer gives none but beyond its last. These were weighed, and not built:

- To heed the earlier warrant, even only once the later is silent, lets a revoked p2p key make up a quorum. That is [G16](bug-G16-replaced-warrant.md) again, and a key that is cleared by a false quorum can sign twice.
- To have validators answer at every late height, unasked, would clear that node though nobody had heard its question. Only its own peers would then have shown it what the standby signed, and it could vote against a lock.
- To do without a roll call, as a node with no warrant does, weakens the guard just where another node is known to have used the key. Nor does it help the validator that waits to hear it.
- A prevote in the next round would be safe, but CometBFT sends a peer no vote of a round that it has not reached.
- [The chain could list warrants](leases.md#why-warrants-stay), but in a stall the list would name the node that has stopped.

**Two more ways to go unheard** were found by reading. Each has a marked test, which runs no network. Neither shows this cause.

- A node learns nothing of a standby that signed no vote, and called only while the node was away, if all of its own peers have restarted since. Nodes further off still heed only the standby's warrant (`TestANodeIsHeardThoughNoPeerOfItsOwnKnowsOfTheStandby`).
- A validator [whose clock is set right](bug-G40-a-clock-set-right.md) learns the time of its last call only from a direct peer. If all of those have restarted too, or run 0.1.0, nodes further off ignore it for as long as the clock was ahead, which is ten minutes at most (`TestAValidatorWhoseClockWasSetBackIsHeardThoughItsPeersHaveRestarted`).

## The rest

- A node that hears a quorum waiting at its height, and is not answered for 15 s, [takes a new warrant](bug-G18-no-warrant.md#within-a-round), whether or not it knows of a later one.
- A node whose lapsed record of a validator hides that validator's question passes the record on, marked as lapsed. It counts for nothing where it arrives, and tells the validator which time or warrant to go beyond.

To take an earlier call once a later one has lapsed was weighed. Any peer could then keep a stopped validator present by replaying its calls.

The three marked tests pass. The first now has the other validators call unasked, as they do on a chain with leases. Without those calls it is open, as [G95](bug-G95-unheard-where-nobody-calls.md). None runs a network.
