# K4-26. One flipped bit in a small file stops a node

Found by the internal tests of the known bugs and of the operator's tools, January 2027 (known/K4-26, operator/6).

**How it shows.** In `format.json`, the node never starts. In `trust_anchor.json`, it refuses queries until the chain reaches the false height.

**Cause.** Neither file has a checksum.

**Fix.** Package `checkedjson` ends each such object with a field that holds its CRC-32. An object without one is read as before, so older homes open. A line after the JSON would have been simpler, but 0.2.0 would then take a later format's mark for damage, and open the home.

| File | If it is damaged |
|---|---|
| `format.json` | The home is migrated again, which is safe. A mark above 2 with no checksum is damaged too. |
| `trust_anchor.json` | It counts as none, the log names it, and the next block replaces it. |
| `hearsay.json` | Any genesis file counts as a server's word. One bit used to make a fetched one pass for the operator's. |
| `refuted.json` | The mismatch is found afresh, and exports refuse. |
| `intent.json` | The node decides again. |
| `skipping-from`, and the height in `condemned` | The node fetches a state, and does not go back to a false height. |

The other small files check themselves. Sync notes and accepted transactions have checksums. Copies of handoff headers and of a last block are verified. Labels, stamps, landmarks, `CHAIN` and the vouched outcome are only compared, and a difference keeps data or withholds an answer. `upgrade-info.json` is x/upgrade's.

**Tests.** `TestAFlippedBitIsNotTakenForANewerFormat` and `TestAnAnchorWithAFlippedBitIsNotBelieved` failed before. `TestNoFlippedBitChangesWhatIsRead` tries every bit.

**Cost.** An edit by hand must also remove the checksum. A file of 0.2.0 has none until it is next written, which for the anchor is the next block.
