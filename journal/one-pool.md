# One pool for every node, and a thin layer over CometBFT's mempool

**The problem.** A standard node had a path of its own for a transaction: CometBFT's mempool behind a queue, inboxes, a record of admissions, a top-up of blocks and a file to carry it over a restart.
Each piece mended one symptom, and the fast node's pool had solved the same things in another way. But that pool could not be the default. It called the ante handler on many goroutines, did not recheck payments,
forced empty blocks, and took most of a listed peer's payments on their signature alone.

**What was built** (f76df7ae). The pool has two ways to run, and the default treats the application as CometBFT's mempool would. [The manual](../node/internal/mempool/README.md) says how it behaves.

## The lock

| Option | |
|---|---|
| A lock of our own around all fourteen ABCI methods | Not built. The wrappers outside it, such as the archive's, would have lost the lock that they had. |
| **CometBFT's own mutex, shared with the pool** | Built. The node makes CometBFT's local clients itself, so it has that mutex. Everything that took turns before still does. |

`PrepareProposal` is called with that lock held, and must recheck what it proposes. So the lock also guards the state that checks are made on, and no second lock can be taken in the other order.

The SDK's gRPC server goes around the lock on a stock node, and does here too. To put simulations under it was considered, and refused: one may take seconds, needs no key, and would then stop blocks on a node that serves only gRPC.

Queries stand back for as long as they have run, while checks are waiting. Otherwise each check waits for a whole query, which is [F20](bug-F20-the-door.md). At first a query's wait for the lock counted as its own time, so relayers paid for each block's execution twice.

## The recheck

CometBFT rechecks everything inside the commit. To do the same before any new check, but off consensus's thread, was reasoned to be unsafe: a node whose recheck outlasts a block would admit one transaction for each recheck.
So it is lazy. A new transaction rechecks only its own account's, a proposal only its own, and a background pass does the rest, 5 ms at a time, and starts again at each block.

## Signatures

The pool verifies an ordinary signature with libsecp256k1 before it takes the lock, and calls the ante handler with `IsSigverifyTx` false. The SDK then skips two things: the signature, and whether the offered key is the signer's.
The pool does both, and afterwards looks whether the handler has left the account with that key and number. A transaction with an extension option is not ordinary, since a second signature could be in there.

Blocks do not use what the pool has verified. That would save a second verification, but if an application verified differently, nodes that had seen a transaction would disagree with those that had not.
Only an application that installs `fastexec` vouches for that. The SDK has no hook by which the key itself could remember, which would have needed no flag. [Later](signatures-once.md) we made one, and the pool gave up the flag.

## Which applications

The pool calls the ante handler and not `CheckTx`, since BaseApp's check state cannot be wound back for one account. So it must step aside wherever `CheckTx` is more than that. A mempool and a `CheckTxHandler` were known already.
A `PrepareCheckStater` and an overridden `CheckTx` method are new. The second is found by whether the compiler wrote the method. A probe with a bad request would miss an override that passes it on.

An application may also take a time for a nonce. So before it calls a sequence wrong, the pool asks the ante handler, with the account at the sequence that it expects.

## The thin layer

It keeps the lane for heartbeats, the inboxes, the order of entry, and sending again. Three things went:

- **The top-up of blocks,** so a large transaction again ends a block. It had gained a twentieth of the room, [behind 80 KB blocks](bug-V13-full-mempools.md#the-second-attempt).
- **The early refusal of what the next set's blocks cannot hold.** Such a one is dropped once it is the oldest, and two blocks have passed it over.
- **Reflection on the list's entries.** One private field is left, its index by hash, in `internal/compat`.

At a stop it first sent everything once, and lost a payment in a test: until its next commit, a peer that has dropped a transaction takes the sequence for used. It now sends again after one block.

## What a transaction costs

One standard validator and one standard node that took the payments, both on the chunked store. They had 4,000 payments of 50 accounts, in batches of 50 at 200 a second, and a block a second. These are each process's CPU time over that count.
The three kinds ran in turn on four cores, while the machine's other cores were overloaded.

| µs for each payment, in three runs | The validator | The node that took it |
|---|---|---|
| f060093 | 1,488, 1,695, 1,390 | 1,410, 1,860, 1,370 |
| The pool, with the front end | 1,488, 1,618, 1,503 | 1,493, 1,675, 1,563 |
| CometBFT's mempool, with the front end | 1,458, 1,755, 1,830 | 1,473, 1,843, 1,810 |

**No gain can be told from the noise.** The newer rows also pay for the front end's log and receipts. Admission alone, in one process, over 1,500 payments:

| µs, in three runs | |
|---|---|
| BaseApp's `CheckTx`, all of it under the lock | 322, 331, 310 |
| The pool | 254, 274, 224 |
| The same with the signature known, which is about what is left under the lock | 190, 155, 164 |
| The pool's recheck, with an empty block's commit | 161, 173, 161 |

The guess had been that the signature was most of a check. It is half, and the rest is the SDK's decorators.
