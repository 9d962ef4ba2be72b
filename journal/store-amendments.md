# Amendments: paths in place of pages

**Problem.** With 20 million accounts the store cost three times what it did with 2 million. It was also the largest part of a node with 2 million, at a quarter.
A write held its whole decoded chunk, 8 to 14 kB, until the next checkpoint. That starved the cache and forced extra checkpoints. And it read that chunk in some thirty places, each a wait for memory.

**Our benchmark had hidden half of it.** The SDK writes an index again with each account and each balance, so a payment writes six such keys, and not three.
With those, `BenchmarkSteadyState` went from 45 µs to 80, and from 137 to 248. Even 2 million accounts did not fit the cache.

**Floor.** Hashing is 6 to 10 µs. With 20 million accounts about an eighth of the draws are of one that no recent block has touched. By estimate that is another 25 µs, to read, unpack and verify its chunks, whatever the cache.

| Option | Against it |
|---|---|
| Smaller pages | A third at best, by arithmetic |
| Hold only a page's revisions, and leave its body to the cache | Fewer checkpoints, but a busy key still needs all of its chunk |
| Paths on the disk too | A patch could hold about one leaf, and the format would change |
| **Hold the written leaves' paths, with the hashes beside them** | Unsaved data rests on a chunk that a checkpoint may free |

Only the last was built. One path is about 600 bytes in one piece. It answers reads of its key, takes the next write, and gives the patch, all without the chunk.
The cache now keeps a chunk's base as flat bytes, which stay good when it is patched. It favours excerpts and the index, since most bases of a large state serve one payment. No file changes.

## Figures

`BenchmarkSteadyState/skewed`: 300 blocks of 2,000 after 300 to warm up, on a crowded machine, once each. The later rows also have [the block's own cache](a-call-of-its-own.md).

| Accounts | Code | CPU, µs a payment | Of which checkpoints | Written, bytes | Allocated, kB | Live heap, MB |
|---|---|---|---|---|---|---|
| 2 million | Pages (04fe544f) | 80 | 21 | 1,156 | 23 | 1,424 |
| | Amendments (5ebc8517) | **53** | 11 | 672 | 16 | 1,421 |
| 20 million | Pages | 248 | 116 | 4,582 | 67 | 1,712 |
| | Amendments | **146** | 50 | 1,326 | 32 | 1,782 |

**So the store by itself is still 2.7 times dearer.** And a real node with 2 million accounts gained less than this: 118 µs to 105, in a short run with blocks of 500. The likely cause is that many writes there are a key's first.

One real validator at 5,000 a second, in batches, with a checkpoint every 22 s, at 14cac7ec, once each:

| µs a payment | In all | Reading trees | Writing them | Checkpoints | Collecting garbage | The rest | Most resident |
|---|---|---|---|---|---|---|---|
| 2 million accounts, 1 GB | 258 | 19 | 41 | 14 | 14 | 170 | 4.7 GB |
| 20 million, 4.5 GB | 376 | 46 | 61 | 42 | 54 | 173 | 5.2 GB |

That is 1.46 times. It is not 30 GB, and a saturated node, whose other costs are lower, may be over 1.5.

What is left is the index. Between two checkpoints nearly every index chunk becomes linked nodes, which the collector marks and the checkpoint encodes again. Amendments of index chunks would be the next step.

## A chunk that is freed under an amendment

A checkpoint cannot redirect amendments that were made while it was being written. It may have saved their chunk whole, or as a part of a neighbour.
We thought of keeping one more checkpoint, which costs disk, and of searching the versions in memory, which misses one that only a query still holds.
So each line of amendments takes a *loan*, and a checkpoint keeps alive the chunks of those that outlast it. Without that, `TestWhatIsWrittenDuringACheckpointRestsOnNoFreedChunk` fails.

## What we got wrong

- **A weak pointer for each loan.** There were 360,000, and the cache also kept the former index beside the new. Collecting cost 83 µs and checkpoints 56, in a run that other work overlapped. There is now one for each checkpoint.
- **Keeping the paths of a chunk that was saved whole.** They went into every later patch. `TestPatchesKeepTheDiskBounded` failed once in 30 runs. Without them it passed 60, and the file reached 2.12 to 2.19 times its first size in 20 more.

**What it costs.** A key's first write derives its group's hashes again, where a cached page had them. A proof or an iterator decodes a page of its own. An importer hands on bases, but no longer their hashes.
Even so, a joiner's replay took 55 µs of CPU a payment, against 74. On the clock it took 35, against 33, with the two side by side on five busy cores.
