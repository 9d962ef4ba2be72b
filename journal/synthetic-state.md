# Generating 30 GB

Genesis went through the keepers, and so sat in the SDK's caches until the first block: 300 MB of state peaked at 3.8 GB.
The aim was 30 GB in five minutes on four cores, with the app hash that a stock node gets from the same genesis.

## Getting past the caches

An IAVL tree's shape depends on the order of insertion. Stock inserts genesis and block 1 together, sorted.

| Option | |
|---|---|
| Keep that order: let the population show through as a read-only layer, and merge it with the other writes when block 1 is flushed | Not built. The minutes of building would fall inside block 1, with consensus waiting, and iterators would have to merge a third source. |
| **Change the order, for both stores**: write the population straight into the committed store, sorted, and let the rest of genesis follow | Chosen. Sorted insertion gives a shape that depends only on the count, so ours builds ranges in parallel. Stock runs the same code as plain `Set`s. |

The price is that the population is encoded without the keepers. A test removes every account through them, writes it
again, and demands the same bytes.

## Addresses

Two million keys, each hashed from the seed, cost a multiplication on the curve each: 45, 55 and 61 µs in three runs,
or 100 s of CPU on every old node. The keys are now consecutive numbers, so a public key is one addition from the last, with
one inversion for a thousand: 3.5, 4.3 and 5.7 µs, including the spelling. They were never secret.

We had meant to generate once on each machine and copy. That was not built: at the sizes at which many nodes fit on one
machine, generating now takes seconds.

## How well it compresses

The contract lets zstd shrink records by half at most, and 30 GB must fit in 21. The old records were three-quarters random bytes,
so they could never have fitted. Now 230 random bytes are spelled in 368 letters. The first try gave runs of 8 records the
same parties, and its ratio depended on the population: 52% with one account, and 55% with 20,000, at `zstd -3`. Runs
are now 32 long. Levels 1, 3 and 19 all stayed above 51.9%, even with one account.

## Result

`bench-state soak`, with 2 million accounts, on 4 cores of a busy machine:

| State | Leaves | Time | Resident after | On disk |
|---|---|---|---|---|
| 4 GB | 15.4 million | 32.5, 29.4, 27.0 s | 0.2 GB | 2.18 GB |

Stock IAVL still holds genesis in memory: 0.3 GB peaks at 2.8 GB.
