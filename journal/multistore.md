# The SDK's side of the store

## Getting it into an application

`SetCMS` must come before baseapp's other options, and the SDK opens applications in many places (`start`, `export`,
`rollback`, `snapshots`), each time with a database and nothing else. It closes nothing but that database.

| Option | Why not |
|---|---|
| The application opens the store from its settings | The node must hear of damage, which is also found while opening. An `AppCreator` can only panic. Every chain would copy the same twenty lines, and its own `Close`. |
| Our own versions of those commands | Four of the SDK's commands to keep in step. |
| **The store rides inside the database handle** | Chosen. Whoever opens the database decides, the chain passes `store.Option(db)`, and closing one closes both. |

The first version trusted `app.toml` alone, and stopped if the application ignored the store. That broke the chain that
adopts the module without it. Falling back afterwards is too late, since a joining node picks its way of fetching before any
application exists. So the program says what it supports, in `node.Options`.

## A failed read must not become a failed transaction

A store can only panic, and baseapp recovers and records the transaction as failed. One bad sector would then give a wrong
app hash, and an iterator that meets one just ends. So iterators are checked at each step, and the first failure
in the working version sticks: that block gets no hash. Damage proper goes to the node, which mends itself.

## Branching

The SDK branches the multistore twice for each transaction, and builds a cache for every store each time. Ours builds one on
first use. `BenchmarkBranch`, with 17 stores of which two are written, in three alternating runs on a busy machine:

| | Time | Allocations |
|---|---|---|
| Stock `cachemulti` | 19, 31, 24 µs | 150, of 11.7 KB |
| On first use | 3.5, 5.6, 3.3 µs | 32, of 2.0 KB |

It costs a lock, because simulations branch off the mempool's state while it is in use. With tracing on, the stock branch is used.

## How it is checked

`store_test.go` gives both multistores the same random blocks, and demands equal reads, hashes, proofs, listeners' output
and snapshots, byte for byte, across restarts, upgrades and rollbacks. It found one difference: for an empty store, stock
returns a proof with neither neighbour, which cannot verify. We return an error. The other differences are
deliberate, and are in [docs/store.md](../store/README.md).

## Converting

Piping a stock snapshot into `Restore` would need no new code, but it commits before anyone has compared a hash. So conversion
exports each tree itself, compares, and commits once. Until then the store is empty, and a crash needs no recovery. The size of
`application.db` is no guide to the room needed, since it holds old versions and perhaps an index, so a thousand leaves of
each store are sampled.

One run on two cores of a busy machine, with 0.3 GB and 972,000 leaves: 18.8 s, from 316 MB to 155 MB. A node was killed two
seconds into it, ran on stock IAVL, converted, ran, went back through a stock snapshot, and ran again.

## In a real node

`bench-state`, with 4 GB and 2 million accounts, on 4 cores that other work was also using.

| Soak at 1,500 a second | Saved a second | Peak resident | What held it back |
|---|---|---|---|
| CometBFT's mempool and index, 3 min | 1,246 | 6.4 GB | Not profiled. The heap ran to three times what was live, so the node now sets a soft limit. |
| Our pool, the same index, 4 min | 1,092 | 5.2 GB | The index took a third of the CPU, and 2 MB for each 1,000 payments. The client also sent one payment at a time. |
| Our index, 6 min | 1,355 | 4.9 GB (sampled each minute) | The full rate for 3 min. Then one slow block made the lone validator refuse payments, and the client kept sending past the gaps. |

None held the rate to the end, and the last two were partly the client's fault. It now sends batches, and holds back after a refusal.
Restarts took 3.2 to 5.9 s. The store grew by 0.9 GB, and stopped once checkpoints began to be pruned.

Catching up by changesets, from a cold open: 9.3 times real time over 100 blocks, and later 10.7 over 200. Executing the same blocks: 2.2 and 2.3.

The check for loss of power was tried with SIGKILL. It passed through 11 outages, and failed, as it should, when a node's data was removed.

## At 30 GB, on real machines

At fdb986d, each on a 4-core virtual machine of its own, with the node held to 12 GB. One run each, except joining, which
ran at 71362e0 on three machines. These machines vary in speed by up to two times.

| | Measured | Aim |
|---|---|---|
| Generating 30 GB, 68.3 million leaves | 138 s and 152 s; 15.92 GB on disk | 300 s |
| 15 minutes at 1,500 a second, 2% cold | 1,350,000 saved, on 1.54 cores; p99 1.14 s, slowest 1.61 s | |
| Peak resident | 5.04 GB | 6 GB |
| Peak disk, whole node | 17.78 GB | 21 GB |
| Restart to a new block | 4.8 s after SIGKILL, 4.6 s after SIGTERM | 15 s |
| Catching up by changesets | 12.8 times real time; executing the same blocks, 2.8 | 10 |
| Joining with 2 GB, to a verified state | 10.3, 11.5 and 11.0 s | |
| Stock export and restore of the same | 193, 217 and 187 s: 18.8, 18.9 and 17.0 times ours | 10 |
| Copying and hashing the stored bytes | 0.5 to 0.6 s: ours takes 18 to 22 times that | |

Counted to *ready*, with catching up and the archive, we are 12.4 to 17.1 times as fast as stock's two steps alone. The floor is far off. It
hashes 1.1 GB in one stream from the page cache, whereas a join also decompresses them and hashes 22 million nodes one by one.

The soak kept its blocks, results and index, which grew by 0.05 GB a minute. A node that is to run for hours in 21 GB must prune them.

**Loss of power.** Four validators and a joining node, on five machines, at 500 payments a second with a checkpoint every third block. There were 20 cuts
that dropped unsynced writes: two on the node that was joining, eight on single nodes that followed the chain, and two rounds of all five within seven seconds.
No node came back without a block that it had, none reported damage, and all five ended with every one of 180,000 payments. The cuts were timed by the
clock, so we did not see which of them fell inside a commit; the store's own tests cut at every write.

The run found one wrong answer. A joining node said "invalid params", not "catching up", to a call whose parameters were a list (2804852).
