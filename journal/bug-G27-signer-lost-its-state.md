# G27. A remote signer that had lost its state was asked to sign twice

Found by an internal tester of the node's core, by reading. The guard weighed a request against what the key had forgotten, and left what the node remembered to the signer.
Say that a remote signer loses its own state, and the node keeps its sign state but replays no consensus log, as after `rollback --hard`. Nothing is forgotten, so the guard clears the key.
Consensus asks again from the first round, and the signer signs a second vote.

The guard now refuses any position below the last that it remembers, and a proposal at it. It passes on a vote at that position only if, with the earlier time, its bytes are the same.
To refuse that too would be simpler, but a crash can leave a precommit without its extension, and only the signer can give another.

`TestASignerThatHasLostItsStateIsNotAskedToSignTwice` got two conflicting votes before, and passes. This was not run with a real remote signer.

**Cost.** A proposer that restarts between signing and sending does not repeat its proposal, and the round times out.
