# B61. `recover` said that the old chain could not resume, and it did

**How it showed.** An internal review stalled a chain just after a swap, by taking most of the new set away. The old validators restarted it on their own keys. The command said that the keys left out had 0% of the voting power. The new set came back, finished the old set's last block from the votes that it had already signed, and went on. Every coin was on two chains.

**Cause.** The command weighed only the set of the next block, H+1. The survivors may have signed that block before they stopped.

**Fix.** It weighs the sets of H+1 and H+2, and wants `--old-chain-may-resume` if the keys left out have a quorum of either. No later set matters: it is seated only by way of H+2, which no survivor can have signed without committing H+1, and such a survivor's export would differ.

The same mistake was in three other places.

- The second set came from the trial, after one block, and so was that of H+3. It is now the export's active set.
- The first came from the export, which may jail validators. It must now have the hash that block H names, or else it is read from a node. To ask a node always failed: one that has started in the stall does not serve H+1.
- The stall and the earliest start were dated by block H's own time. A block that took an hour of rounds dates the next by its votes, so a counterparty could be shown a later time than the new chain starts at. Both now go by the votes.

Nodes that have different blocks at one height are refused too.

**What cannot be checked (U2).** The lost may have committed H+1 with the survivors' precommits, and shown it to clients. The survivors' nodes hold the same data whether or not they did, so no check can tell. The command and the guide now say so.

**Cost.** A recovery amid a swap to other keys always needs the flag.

**Tests.** `TestARecoveryAmidASwapIsRefusedIfTheNewSetCouldResume` failed before. `TestARecoveryThatCouldLoseABlockOrForkIsRefused` has the other cases.
