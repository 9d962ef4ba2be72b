# What a chunk is

**Problem.** 30 GB must fit 21 GB of disk, be fetched from strangers in any order, and take 4,500 writes a second. IAVL's hashes
are fixed. Everything else about the layout is ours.

**Choice.** Cut each tree by height into chunks named by their root's hash, and store only what can't be derived.

## Size, and whether to store hashes

`bench/layout -gb 1 -blocks 249 -follow=false` (the program is in commit 52c7aee): 2 million accounts, 1,500 Zipf payments a block, blocks back to back, 4 cores.
Three rounds, alternating, a new seed each. The machine was busy (load 20 to 65 on 32 threads), so trust CPU more than latency.

| Data chunk | Disk, MB | Median block, ms | CPU, s | Chunks written, MB | Peak resident, GB |
|---|---|---|---|---|---|
| 32 leaves | 604 | 59, 57, 52 | 34, 33, 32 | 220 | 2.6 |
| **64 leaves** | 580 | 73, 69, 68 | 43, 42, 40 | 335 | 3.7 |
| 128 leaves | 575 | 93, 83, 83 | 49, 47, 47 | 485 | 4.0 |
| 64, inner hashes stored (b3b96b7) | 872 | 55, 47, 52 | 35, 32, 34 | 510 | 4.2 |

The sizes differ only in the constant `span`.

Stored hashes save a fifth of the CPU, but cost 31 bytes a leaf: 2.1 GB at 30 GB, on disk and in every download, of the 1.5 that
we have to spare. Deriving them also checks each chunk before a write builds on it.

32 against 64 was close, and we had guessed that 32 would lose on disk. On records it costs only 0.8%. It loses on joining: copying
1 GB of records took 6.2, 6.1 and 6.4 s of CPU against 5.8, 5.4 and 5.5, with twice the reads and twice the importer's memory. Its gain is
15 ms in a block of a second. We kept 64. A chain with a larger busy set and less cold state should look again; the span is part of the protocol.

## Two holes found on paper

- The first index chunk listed each child's hash, height and size. But a parent's hash binds only the sum of the sizes and the greater
  height, so a peer could move size between siblings, and honest nodes would pass the lie on. Now the wire has only hashes, and the rest
  is taken from each child when it comes.
- The first rule cut wherever a child's height was at most a multiple of six. A peer could then send a bare hash for a subtree that
  belonged inside the chunk. Now the cut depends on the parent's height, which is hashed.

## Bombs

Values have no greatest size, so no fixed cap on a chunk is right for every chain. The cap is on the ratio (32 times, or 1 MiB), and a
writer leaves uncompressed whatever would exceed it.
