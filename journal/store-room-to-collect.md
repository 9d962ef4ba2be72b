# Room to collect, and folded chunks

**The problem.** On machines of two cores and 8 GB, the collector took 5% of a validator in the first two minutes, and 23 to 32% once the chain had a backlog. That made blocks slower, and the backlog longer.

The run had no profile of the heap, so `--profile` now keeps those. Two validators, two linked chains and a varied load of 2,000 a second on four crowded cores showed the same growth:

| | Live | A collection, on the clock |
|---|---|---|
| Keeping up | 2.0 to 2.3 GB | 2.0 to 2.7 s |
| 150,000 payments behind | 3.0 to 3.2 GB, in 7.8 million objects | 5 to 8 s |

Over half of those objects were the trees' nodes. Pages that were decoded for new keys had 0.45 GB, and LevelDB's pooled buffers 0.33. The backlog itself was small.
A chunk that had had a new key made nodes at every later write, and kept its page, until a checkpoint saved it. A starved node's checkpoints are late. That build already made them later than 0.4.0's, so the real run's heap may have differed.

Collecting costs *objects × garbage ÷ room.* Two changes go at the first and the last.

## Folding

Once a batch is written, each data chunk that it opened is encoded again, into a base that is only in memory. Amendments rest on that as on a chunk of the disk. No file changes, and a checkpoint still hashes what it writes.

| `BenchmarkSteadyState/skewed -newcomers 5 -payments 3000`, side by side, once, 2% steal | Nodes | Folded |
|---|---|---|
| CPU, µs a payment | 64.8 | 63.8 |
| Of that, the collector | 6.1 | **4.8** |
| Unsaved at a checkpoint, MB | 707 | **516** |
| Live heap, MB | 1,782 | 1,647 |
| Misses of the cache, a payment | 0.32 | 0.20 |
| Writing, µs on the clock | 16.8 | 17.8 |

**The review expected 50 µs. A node that keeps up gains about one,** since encoding costs what the collector saves. We nearly left it out for that. It is kept for the overloaded node, whose collector costs some 200 µs a payment, and would gain 40 at the same fifth.
In [two real validators side by side](store-rarer-checkpoints.md#what-each-change-gained), with all of these changes, the store had 1.3 to 2.7 million objects against 2.6 to 3.8, and the collector took 17 µs against 29. Those counts are from sampled profiles, and are rough.
**The overloaded network was not run again here.**

The first draft folded by height, and missed the untouched half of a chunk that splits, which kept the page alive. It also counted memory by guess. Now a batch gets credit only for what it opened itself, and only if all of that was folded. So it errs towards an early checkpoint.

| Other options | Against it |
|---|---|
| Fold into a page, as [revisions](store-revisions.md) did | Each later write would copy the chunk. |
| Nodes in arenas with no pointers | A view needs no closing, so nothing says when an arena is free. |
| Keep fewer recent versions, which are a million nodes | [Replaying one](old-versions-by-tree.md) costs more, and just when the node is overloaded. |

## Room

Go's limit was 4.85 GB, and more only while a quarter of the machine stayed available. Of 8 GB that left the collector about 5.2, whatever was live.

1. Once over half of the limit is live, the limit follows twice what is live. It leaves an eighth of the machine or its cgroup, and 1.3 GB at least. On 8 GB that is 0.7 GB more.
2. Once over two thirds are live still, the store gives back up to half of its memory: the cache shrinks, and checkpoints come from about 500 MB, as they always did before. Commits wait no sooner.

The order is by arithmetic. On those machines collecting costs about 140 µs divided by the gigabytes of room, and a cache cut to its least would cost about 30 in misses. So the cache is worth giving up only below 1.6 GB of room.
**Both rules have tests of their arithmetic, and neither has been timed.**

**What it costs.** An overloaded node leaves 0.7 GB less for the cache of files, which joiners' reads use. A cap at the manual's figure, or `GOMEMLIMIT`, is kept as before.

## What is left

The collector is 5% of a node that keeps up. Most of what it visits in the store is the index's nodes, of which each recent version has its own. A payment allocates about 60 kB, and the store a third of that.
