# Fitting on one machine

`rough.toml` had [failed for want of CPU](rough-rehearsal.md): eighteen nodes, 300 MB and 200 transactions a second on
32 hardware threads. The aim was to make it fit on stock IAVL and the stock mempool. Every figure is from one run, and
all but those of `rough` itself are from a machine with a load average of 60 to 95.

## Where the time went

Six seconds of `perf` on the failing run:

| Process | Largest shares |
|---|---|
| An old node | Snapshot 40% (reading the trees 23%, zlib 17%), pruning 12%, signatures 5% |
| A new node, at 5 GB | Collector 25% and sweeping 6%, snapshot 20%, compaction 10%, signatures 4% |
| A relayer | 80% in decoding answers to `tx_search` |

## Snapshots held blocks up

I took snapshots for a matter of CPU, and spaced them out. But with only three validators, blocks still came at half
their pace for as long as a snapshot lasted. IAVL's `GetNode` holds one lock for each store while it reads the disk, and
an export calls it for every node. The export also passes the whole state through the cache, and so evicts the busy
accounts. Snapshots now come from a second, uncached view of the database (`larkspur/snapshots.go`). They cost about the
same, and a test shows that they are the same bytes. I didn't separate the lock's share from the cache's.

| 3 + 3 validators, 100 MB, 200 a second | Median wait while syncing | Slowest | Slowest across the switch |
|---|---|---|---|
| From the live trees | 1.35 s | 3.44 s | 6.02 s |
| From a second view | 0.63 s | 1.84 s | 2.92 s |

For a large state the rehearsal also keeps two snapshots where it kept three, half as far apart again. They reach back
just as far, so the audit's check of pruning is as strict as it was. The price is that joining nodes wait longer for
the first: in `rough`, until height 225 and not 150.

## Settings

The application alone, on three threads: 100 MB, 100,000 accounts, 80 blocks of 100 payments (Zipf 1.1), each checked,
executed, committed and indexed, with pruning. Near repeats differed by 8%.

| Cache, a store | Fast index | `GOGC` | Events indexed | CPU a payment | Genesis | Live heap |
|---|---|---|---|---|---|---|
| 781,250 | on | 100 | all | 2.35 ms | 33 s | 848 MB |
| 781,250 | off | 100 | none | 2.25 ms | 24 s | 738 MB |
| 781,250 | off | 200 | none | 1.73 ms | 20 s | 739 MB |
| 250,000 | on | 200 | all | 1.62 ms | 27 s | 675 MB |
| **250,000** | **off** | **200** | **all** | **1.70 ms** | **20 s** | **547 MB** |
| 100,000 | off | 200 | all | 1.87 ms | 20 s | 352 MB |

The collector was 32% of the first row. `GOGC` rises only after the first block, since all of genesis is in memory until
then. The fast index neither helps nor hurts a payment; it is off for the sake of genesis, imports and memory.

## Relayers

Acknowledgements are written a batch to a transaction, and a search for one returns them all. A relayer ran eight
searches at once, so it decoded the same answer up to eight times. It now searches one at a time for as long as answers
bring several events. Searches were 18% of all the actors' time afterwards, though not under the same backlog.

## Wrong guesses

- **`libsecp256k1_sdk` doesn't link.** go-ethereum is in the binary too, with the same C symbols.
- **Indexing fewer events** saved nothing that I could tell from noise, and wallets would lose their searches.
- **A smaller cache, to spare the collector,** cost more than it saved: with senders drawn uniformly, 4.23 ms a payment at 100,000 against 2.74 at 781,250.
- **LevelDB without compression, and with larger tables:** 1.82 ms against 1.73.
- **An early first snapshot** wasn't tried. By my reading, the SDK prunes state only past an unbroken run of snapshots
  at its interval, so one out of step would stop pruning for good. The same should hold for any node that joined by
  snapshot, which nobody has checked.

## The result

The second run, at 82db895, also has the changes made meanwhile to how a node queues transactions under a backlog.

| `rough.toml` | Before | After |
|---|---|---|
| Verdict | Failed 3.8 and 4.3 | **Passed** |
| Slowest payment | 56.7 s | 13.0 s, of which 10 s are the partition |
| Slowest while syncing | 9.1 s | 2.5 s |
| Median after the switch | 25.8 s | 1.0 s |
| Packets refunded | 5,565 of 14,965 | 124 of 12,368 |
| A validator, on average | 0.76 cores | 0.57 cores |
| Its memory, at most | 6.5 GB | 3.8 GB |

There is little to spare. The machine was 84% busy just after the switch, and 93% while all eighteen took a snapshot.
The run left 30 GB on disk. Seeds 15 and 17, which had failed on four cores, passed here when pinned to four threads,
and seed 15 used nearly all of them.

A node that serves no clients still takes about 0.77 cores at this rate, or 3.8 ms a transaction with relaying and gossip.
The nodes' profile is now flat: executing 17%, checking 15%, the collector 15%, the scheduler 13%, and signatures, which are
checked twice, 7%. The rehearsal's own processes take over four cores, 1.3 of them in the conductor, which runs the proxies.
