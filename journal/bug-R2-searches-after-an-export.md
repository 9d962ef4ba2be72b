# R2. After a restart from an export, searches said "none" of saved payments

**Found by** the internal test of the operator's tools, January 2027 (operator/7).

**How it showed.** A chain was exported and started again. Searches for an earlier payment by height, payee or sequence gave a total of 0 and no error. So did those for packets still in flight.

**Cause.** The check of wholeness raised a search's lower bound to `initial_height`, as if the earlier blocks had been empty. The archive called itself complete at the first block, though the genesis file had brought commitments.

**Fix.** The blocks below `initial_height` count as pruned, as they already did for lookups by hash. The archive denies an acknowledgement only for a search that starts at or after that height.

| For the archive | Why not |
|---|---|
| Check the first state's commitments, and note gaps | More exact, but searches would say `catching up` for `archive-patience`, and a home that 0.2.0 had started from an export would stay wrong |
| Answer with a placeholder that has no event | Hermes would pass over it, but it is neither the true answer nor an error |
| **Deny nothing below the first block** | Chosen. It needs no stored state |

**Test.** `TestAChainThatBeganFromAnExportFailsASearchOfTheBlocksBefore`, on both kinds of node. It failed before the fix.

**Cost.** On a chain with an `initial_height` above 1, a search with no lower bound now fails on every node, unless it finds the one thing that it names.
Hermes used to pass over a packet that was in flight at the export. It now meets the error of [N1](bug-N1-late-acknowledgements.md), and by its source clears no later packet of that channel until the sequence is in `excluded_sequences`.
The only answer that lets it go on is "there is none", which is the bug.
