# The default node: what can leave the application's lock

**Problem.** The default node should commit 2,500 payments a second on four cores. It made 1,500 to 1,900, with 1.4 cores busy. We had put that down to the application's lock.
A profile showed only 300 µs of CPU under it, and 115 more in admission outside it. Those turned out to be serial too: a batch is admitted in order, and waits for the one that has its busy account's earlier payments.
A peer's transactions also have one goroutine. So the application stood idle while each signature was verified.

**Floor.** The application must run its ante handler once at admission, and all of the transaction in its block, one call at a time. Afterwards, of 25,000 payments:

| Serial stage | µs of CPU | Why it stays |
|---|---|---|
| The check at admission, with rechecks | 118 | It is the application's verdict, on which code 0 rests |
| The block, with its commit | 118 | It is the SDK's own execution |
| The rest of admission | 30 | Lines, lookups and custody, which must keep a batch's order |
| The proposal | 10 | Mostly the SDK's handler, which decodes it |

That allows about 3,600 a second if nothing ever waits for a core, a vote or a timer. About 60 of those µs go on unpacking accounts in the application's codec, which is not ours to replace.

## What each change gained

One validator on three cores of a crowded machine (load average 70 to 150), 200,000 accounts, Zipf 1.1, no gossip. **Each row is one run of about ten seconds,** and the machine alone moves a figure by a fifth.

| On the chunked store | A second | µs |
|---|---|---|
| Before | 1,453 | 884 |
| A block is decoded beside its execution, alone | 1,480 | 927 |
| A batch's signatures are verified ahead, alone | 1,789 | 878 |
| Both | 1,979 | 864 |
| Both, and eight clients admitted at once in place of two (not kept) | 1,927 | 854 |
| Both, and a batch is decoded ahead too | 2,560 | 672 |

The last row flatters its change: it came minutes later, when the same ante handler took a fifth less. By the profiles it takes 20 to 30 µs off the serial path, and decoding the block takes 15.

**At full size the aim is missed.** With 2 million accounts and 1 GB, two runs made 1,985 and 1,932 a second, at 864 and 939 µs. Between them, 9c3f6831 made 1,620 at 953.
Two validators that shared four cores, on the small state, made 1,777 against its 1,560. Four quiet cores for each were not measured.

| On stock IAVL, before any pruning | A second | µs |
|---|---|---|
| Before (9c3f6831, which spared signatures in another way) | 926 | 1,539 |
| All of those, and the pool's branches made lazily | 1,062 | 1,468 |
| And a payment's accounts and balances are read ahead | 1,278 | 1,302 |

By the profiles, lazy branches save 19 µs of a check. **Stock IAVL misses both aims by far.** Its writes and its commit took about 210 µs under the lock, and [pruning](store-stock-iavl.md) comes on top.

## Not built

- **To skip the check of a peer's transaction** until this node proposes. The peer that gives a receipt must have checked it, or code 0 would rest on a node that might refuse it. With two validators that is every transaction. It would pay with many.
- **To skip rechecks.** They were 8 to 13 µs with one validator. To know that nothing has changed, one must know all that a handler reads, the height and time included.
- **To reuse the check's result in the block.** A handler may do otherwise in a block, and its gas depends on the state.

## A validator that is the whole chain

With no peer to give a receipt, code 0 waited for the block, so a client that sends in order got one batch a block. Of 400 a second, 179 were committed, with waits of 13 s. Now 377 are, with waits of 1.2 s, in a run of 4,000.
Its block would be on no other disk, so its own synced log promises as much. That is not so if any node follows it: the chain could outlive its disk. So it must be the only validator, list nobody, and have no peer connected.

## Queries and other kinds

One more pair of fast nodes, f060093's and this, gave `commit` 0.53 and 0.45 ms, and `status` 0.42 and 0.35. So [their being slower](results-once.md#queries) may have been noise.
**Simulations (0.72 to 0.76, and 0.84 to 0.93) and a busy sender's search by RPC (1.42 and 1.72) were slower again, and are not mended.** Other small queries differed by as much, in both directions.

A payment whose fee names its signer as payer had gone to BaseApp since typed execution. It takes the typed path again. We did not time that.
