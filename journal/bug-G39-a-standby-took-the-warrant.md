# G39. Once a standby had used a remote signer, the first node was not heard again

Found by an internal tester of the core. [G16's fix](bug-G16-replaced-warrant.md) made it.

**How it showed.** A validator failed over to a standby and back, or ran the two side by side. Later, with one of four down, a restart of its first node stalled the chain for good, with `no_quorum`.

**Cause.** The standby had the later warrant, so peers that had heard it ignored the first node's calls. That node asked for a warrant only if it had none.

**Fix.** It asks its signer for another when it hears a call of its own validator under a later warrant, or is shown a signature that it does not remember. It uses the old one meanwhile. What peers heed is unchanged, and a warrant is still only for a decided height.

**Test.** `TestANodeIsHeardAgainAfterAStandbyHasUsedItsSigner` failed before. It also checks that the standby's warrant is then revoked.

**Cost.** Two nodes that run side by side take turns at the warrant, at worst once in a block. A copy of `roll_call_warrant.json` grows old at each renewal.

**Not done.** To renew at every start would make every operator's copy old. To heed an earlier warrant once the later has fallen silent would bring G16 back.

**Limits,** by reading. A signer that has voted at the undecided height can give no warrant. So a node that learns only then that its own was replaced, as in a failover during a stall, waits for a block, the standby or an override.
And a node learns nothing of a standby that signed no vote, and called only while the node was away, if all of its own peers have restarted since.
These are now [G42](bug-G42-a-failback-in-a-stall.md). [G41](bug-G41-restarted-with-a-replaced-warrant.md) was a hole in this fix.
