# What a block of the archive costs, and how long 14 days take to fill in

Hermes fails if one height that it probes is missing, so the archive needs every light block, and every
new validator needs all of it before it is ready. Bytes per block decide both the disk and the wait.

All figures are from `node/archive/bench_test.go`: 180 validators with Zipf 0.9 power, all of them signing,
blocks a second apart, one change of the set every 30 blocks, in goleveldb. The history is made up. All but
the first signature of a block are random bytes, which are the same size and compress as badly. The machine
had 32 cores and was shared, with a load average of 25 to 170, so sizes are exact and rates are pessimistic.

## Layouts

4,000 blocks, after compaction. The last column is arithmetic: 1,209,600 blocks.

| Layout | Bytes a block | 14 days |
|---|---|---|
| CometBFT's `LightBlock`, whole | 27,407 | 33.2 GB |
| Signed header, with each set stored once | 18,430 | 22.3 GB |
| The same with zstd | 17,327 | 21.0 GB |
| **Packed: no addresses, times relative to the header's, with priorities** | **14,080** | **17.0 GB** |
| Packed, with zstd | 14,063 | 17.0 GB |
| Packed, without priorities | 13,362 | 16.2 GB |
| Packed, only the largest signers that make a quorum | 3,965 | 4.8 GB |

Signatures alone are 11,520 bytes, so compression has nothing to work on once the addresses are gone.

The bare quorum is tempting, and we turned it down. The next header commits to the whole commit, so a
trimmed one has to be checked signature by signature. It saves this much only when stake is skewed. And a
client that skips counts signers at their *old* powers, so the signatures dropped may be the ones it needs.

**Priorities: a wrong guess.** No hash covers them and IBC does not read them, so the first design served
zeros. Reading CometBFT changed that: its light client compares priorities between providers and gives up if
they differ, and state sync takes a node's proposer order from them. A pruned node and an unpruned one would
have disagreed. They are kept, at 5% of the size. A peer's cannot be verified, and the documents say so.

**The first measurement was twice too large**, at 27,320 bytes for the packed layout. It summed the folder,
and goleveldb had not yet deleted the files that it had compacted.

## CometBFT keeps a second copy for ever

It prunes a block's body and spares its header and commit while evidence about it could still come. Its next
pruning starts from the new base, so it never returns for them. A node of a rehearsal had 301 blocks and 1,636
headers and commits. At 180 validators that is about 18 KB a block for good, more than the archive itself.
The archive now deletes those rows, and answers for them.

## Checking a commit

| Method | Time a block |
|---|---|
| Every signature | 4.8 ms |
| **By the next header's `LastCommitHash`** | **0.15 ms** |

The chain checked the signatures when it accepted the next block, so the hash is enough, except that it leaves
out the round. A liar could change that, and the node would serve a commit that no client accepts. One signature
settles the round. It is tried against a second round too, because an ed25519 key of small order signs every
message at once, and a validator may choose its key. Both checks are in the 0.15 ms.

For 14 days that is 3 minutes of one core where every signature would take 96 (arithmetic).

## Filling in

One joiner and four peers in one process, over CometBFT's encrypted connections, with no added delay.
CPU counts both ends.

| Blocks run | Limit on each connection | Blocks a second | CPU a block | Written to disk a block |
|---|---|---|---|---|
| 25,200 | 5 MB/s, the default | 1,170 | 0.92 ms | 126 KB |
| 25,200 | none | 1,967 | 0.87 ms | 109 KB |
| 100,800 | 5 MB/s | 1,294 | 0.95 ms | 143 KB |
| 100,800 | none | 1,771 | 0.95 ms | 131 KB |

The longest run was 28 hours of history, a twelfth of 14 days, and took 78 s and 57 s. **By arithmetic, 14
days take 16 minutes at the default limit and 11 without it.** A node fills the unbonding period, since evidence
counts that long: for 21 days, 23 and 17 minutes. The whole length was not run, nor a real network.

The weak point is the last column. LevelDB writes each block ten times, because every flush spans the whole range
of keys. That is 170 GB for 14 days, at 180 MB/s, and a small machine's disk may not keep up. Blocks are written
once and expire in order, so flat files would remove it. We kept LevelDB for now, for its atomic batches and
because the node already checks it for damage.

## Scanning

A test once hung with consensus stopped. Pruning was scanning one table and reading another for each row, while a block
waited to write. The iterator of CometBFT's database in memory holds a read lock until it is within 64 rows of its end, and
a second read lock waits behind a writer, so none of the three could move. LevelDB's iterators hold no such lock. The test had
tried to step around this by pruning only once an hour, but the first round runs at the start.

A scan now reads 64 KiB, closes its iterator, and only then visits the rows. The price is that it is no longer a snapshot, which
no caller needs: a row that is there throughout is still visited once. The fast node's index had the same flaw, and has the same cure.

The same reading showed that the pause between rounds of pruning was counted from a round's start, so rounds that outlasted it
left no time for filling in. It is counted from the end now.

Running the package's tests eight at a time then failed once in 32, for a third reason. A joiner that lacked only packets tried
strangers on its newest block, so an honest one that was behind it never passed until it had caught up: the logs showed it
connected and untried for up to 21 s, and the failed run waited two minutes. Strangers are now tried on a block drawn from the whole run.
