# Another binary's rollback

**Problem.** A start took out of the index and the archive whatever was above the state. That misses a rollback by a stock or earlier binary which then executes those heights again: nothing is above the state by the time this binary is back.
[A review](internal-review-21-data.md) found it by reading. A test on real processes then gave a made-up result, by a way that the review had not seen.

| Option | Against it |
|---|---|
| Compare the whole index at each start | Hours, on an old chain |
| Compare only its last block | Events are in no hash, so an earlier block can differ while the last agrees. |
| Take `tx_index.db` as the record of what another binary executed | An earlier fast node writes none. |
| **Go down from the last block, while there is doubt** | Three bytes in each block's saved results |

- The index and the archive keep each block's hash and app hash, which are held against the next header. That works where results are discarded.
- Results that this binary saves end in an empty field, which every reader passes over. Another binary's lack it. The index compares its pages with each such block, and stops at the first that is marked and agrees. So a usual start reads one block.
- The index's last block is dropped if another binary has pruned it and its successor, since no header ever confirmed it. The archive did that already.
- The evidence pool forgets a record whose block is held, and lacks that evidence.

**What we had wrong.** We took `state.db` for the truth. But a binary that discards results leaves the former ones there, and a fast node keeps results whatever the setting is. It then built its index again from those. A start now deletes saved results that a header contradicts.

**What cannot be known.** If the whole chain replaced several blocks, and another binary has pruned them since, the home has nothing to compare the older of them with. The SDK's snapshots are not compared either: a joiner verifies what it restores.

**Still open.** In one full run at e1c12fae, `TestAWrongExecutionsResultsAreNotServedAfterAStockBinarysRollback/annotator` failed: `tx` gave the true result, but a search for the made-up event counted one transaction. It had passed in the run before, with the same index. The test is unchanged, and the cause was not traced. Look first at whether a search's postings can outlive their pages.
