# B100. A stranger sent a validator's own claim back, and the chain did not restart

**Found by** an internal review of 0.4.0, on real nodes with a peer that had no key.

**How it showed.** Validators restarted while the chain waited, as at any upgrade. The peer read their claims to their leases in a public mempool, and sent them back as sightings. Each validator then took its own claim for another node's signature. No block came in 90 s. A validator that had moved its home exited with 78.

**Cause.** A claim is signed as a proposal, because a remote signer signs nothing else. A local key's sign state does not record it. The guard accepted any signed proposal as a key's position in consensus.

**Fix.** A sighting counts only if it is a vote or the proposal of a block. Every proposal that stands for something else has the same hash for its block and for its parts, which no block has, and `IsStandIn` tests that. The sender is not disconnected, because a node of 0.4.0 passes such sightings on in good faith.

| Also weighed | Why not |
|---|---|
| Refuse proposals in the grants' round, as the review suggested | A warrant within a height has an ordinary round, and is as public. So the kind is the hash, and not the round. |
| Record a local key's claims in its sign state | A standby's claim, or an earlier home's, would still be in no sign state of the holder's. |
| Refuse them in `proof.verify` | A remote signer's sign state rightly ends in a grant, and is read by that function. |

**The same mistake elsewhere.** [The survey of every field](who-signs-each-field.md) found that a process could also take its own earlier *calls* for a rival's. A validator that was cleared in a long stall, and then fell into doubt at the same height, was held back for 3 s by each call that a peer replayed. It now knows all its calls at that height, by their time and what they say. The time alone would not do: two processes with one key date their next calls alike after `resume`.

**Tests.** `TestAProposalThatStandsForSomethingElseIsNoSignOfARival` and `TestANodeDoesNotTakeItsOwnCallsForARivals` failed before. The review's script and its control no longer show it.

**Cost.** Sixteen bytes for each second of a stall. No message has changed.
