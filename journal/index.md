# An index that can be pruned

**Problem.** On the first run on separate four-core machines, 1,500 a second did not hold. CometBFT's `kv` index and its
compaction were 33% of a node's CPU, more than checking and executing together. It took 2.4 MB for 1,000 payments, for good,
and a node has about 3 GB beside its state. It stores each transaction and result again, and some 35 keys.

| Option | Against it |
|---|---|
| No index on validators | A saved payment could not be looked up (promise 1.7), and the stable endpoint is the validators |
| `kv` with few events | Keeps the second copy under random keys, which is what compaction rewrites; wallets lose their searches |
| A filter for each block | A lookup reads every block's, which rules out a node that keeps them all |
| **A key for each distinct value in a block, pointing into the stored block** | An old transaction costs reading its block's results, about 25 ms |

Only the last was built. Leaving the attribute's name out of the key is what makes it small: a payment names its sender five
times, and what all payments share is one key a block. What a key points to is matched against the whole query, so a false
hit costs only time. Keys are grouped by range of heights, so old ones are not rewritten, and go together.

| For each 1,000 payments | `kv` | Ours |
|---|---|---|
| Disk | 2.4 MB, never pruned | 0.1 MB, pruned |
| CPU | 0.6 s (separate machines) | 0.03 s (this machine) |

It follows the block store, newest first, and so needs no repair of its own after a crash. The price of pruning is that a
node no longer knows of every transaction that it ever executed; it says so. The last 48 MB of blocks stay in memory, since
a fast chain can prune a block before a wallet has looked.

CometBFT's consensus log also grew to 1 GB, of which only the last height is ever read. It is now trimmed.
