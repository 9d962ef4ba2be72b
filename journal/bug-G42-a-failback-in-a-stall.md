# G42. A node that takes over from a standby during a stall is not heard (open)

Found by an internal tester of [G39's fix](bug-G39-a-standby-took-the-warrant.md), whose journal had admitted it by reading. **Open.**

**How it showed.** One of four validators was down. Another had failed over to its standby, which prevoted while a third was being restarted. It then failed back. No block came until the standby was started again, and the first node showed no cause.

**Cause.** The restarted validator counts only calls and votes that were signed since its start. The prevote is older, and the calls are under a warrant that has been replaced. The signer has voted at the undecided height, so it can give no other.
By reading, it is the same if the standby's warrant is for the last decided height: a height has room for one.

**What was done.** The node shows the cause `replaced_warrant`, which the alert and the doctor report, if the block is late and either it finds no quorum or another validator is asking who is there (`TestANodeThatIsNotHeardInAStallSaysWhy`, which failed before).
The log then says `withholding signatures` even if the node is free to sign. [The guard's page](../docs/reference/signing-guard.md#why-it-withholds) says what to do.

**Why it is open.** `TestANodeThatTakesOverInAStallIsHeard` is marked as expected to fail. These cures were weighed, and none was built:

- To heed the earlier warrant, even only once the later is silent, lets a revoked p2p key make up a quorum. That is [G16](bug-G16-replaced-warrant.md) again, and a key that is cleared by a false quorum can sign twice.
- To do without a roll call, as a node with no warrant does, weakens the guard just where another node is known to have used the key. Nor does it help the validator that waits to hear it.
- A fresh vote would be counted, but the only one to be had unasked is a precommit for nothing, behind the back of consensus, and none if the key has precommitted.
- A warrant at the undecided height takes a position that consensus may need: see [G18](bug-G18-no-warrant.md).

**Two more ways to go unheard** are known by reading, and have no test. Neither shows this cause.

- A node learns nothing of a standby that signed no vote, and called only while the node was away, if all of its own peers have restarted since. Nodes further off still heed only the standby's warrant.
- A validator [whose clock is set right](bug-G40-a-clock-set-right.md) learns the time of its last call only from a direct peer. If all of those have restarted too, or run 0.1.0, nodes further off ignore it for as long as the clock was ahead, which is ten minutes at most.
