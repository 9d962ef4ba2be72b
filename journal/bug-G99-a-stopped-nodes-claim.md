# G99. The claim of a node that was stopped for good takes the lease

**Still open, and rarer,** since [no standby runs with a local key](no-standby-with-a-local-key.md). It takes twins, a standby on a remote signer, or a key that is taken in a stall from a holder that had just restarted. A node with a local key that loses the lease to another home's claim exits, and needs `take-key`. One that is taking the key, or loses it to its own home's name, claims again after four blocks, and needs the override only if the chain waits for it.

**Found by** the internal test of the core, 9 January (core8/2). It is fixed as it was found, and open in part.

**How it showed.** In a stall with half of the power down, a holder was restarted, and later stopped for good. Another validator returned, and the standby was overridden. One or two blocks came, and then none until a second override. Nothing was signed twice.

**Cause.** A node with a local key claimed the lease a second after each start. The claim waits in mempools and ages only by blocks, so the first block gave the lease to a process that had ended. A move of the lease ends an override.
[G96](bug-G96-a-halted-standby-takes-the-lease.md) had the same cause.

**Fix.** A node that says `no_quorum`, and has seen no block, keeps its claim back, unless the chain is waiting for a transaction. It sends it when it begins to listen, which is a second or more before it signs, or when a block comes.
The claim is due as before, and no rule of who may sign has changed.

**Tests.** `TestOneOverrideIsEnoughThoughTheHolderWasRestartedWithNoQuorum` and `TestAClaimThatWaitedForAQuorumIsSentBeforeTheKeySigns` failed before.
`TestASetThatRestartsTwiceInOneStallResumesAndEachKeySignsAgain` relied on such claims for its set-up. Its short lives now have an unmodified neighbour, behind which a quorum might wait, and so leave the same four claims.

**Cost.** A node that hears no quorum probe while blocks come may claim one block later.

**Open.** A claim that has been sent still outlives its node: one that had heard a quorum or seen a block, or whose chain was waiting for a transaction. The one of two twins that is stopped is such a node.
The node that is left then says `no_lease` after a block or two, and needs the override, perhaps for the second time.
`TestOneOverrideIsEnoughThoughTheHolderWasStoppedAfterItHadHeardAQuorum` and `TestTheTwinThatIsLeftVotesOn` are marked.

These were weighed by reading, and not built:

| Idea | Why not |
|---|---|
| An override outlasts the move of the lease | The new holder may only be paused, and signs once it has that block. Both homes could then sign for the eight blocks or more until the lease can move again. |
| Claim only once cleared, or not while a twin is heard | The claim can then miss the stall's block. Twins that are cut apart would both sign at one more height. |
| No claim is due in a stall | A clone that has not claimed does not count its twin's lease as lost, and would not stand by. |
| A later claim replaces an earlier one in mempools, or claims age by time | The stall's block may have been proposed already, and its time is from before the stall. |
