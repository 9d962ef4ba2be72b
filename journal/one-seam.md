# One seam, and a root that only wires

## The problem

Bug fixes had grown `node/` from 29,000 lines to 41,400. Its root had 61 files and 7,014 lines, and one type there, `follower`, had 88 methods in 27 of them.
Any part could reach any other through it, so no two people could change the node at once. 99 files imported CometBFT's insides, and ten reflected on private fields.
A trial port to SDK 0.54 showed what that costs: seven things compiled and were wrong. One was a match of `runTx` on the stack, which had become `RunTx`.

## The order

The knot was cut in two steps, because one large move would have stopped all other work.

1. A mechanical change took out what every part needs: `home` (settings and folders, which never change), `tip` (one snapshot, and one event for each commit) and `application`.
   A part that is given those three needs no callback from the root.
2. Each part then left the root as it was redesigned. The files that were about to be deleted were never moved.

## The seam

| Option | Verdict |
|---|---|
| Interfaces of our own in front of CometBFT's types | No. The parts read `RoundState`, `State` and the stores field by field, so that would copy those types, and convert them on consensus's thread. |
| Aliases, in one package | **Chosen.** They cost nothing when running. `internal/compat/comet` is the whole list of what we use, about fifty names, and a name that moves is mended in one place. |

An alias hides no change of meaning. So what the compiler cannot see has a contract test against the real dependency: each private field, the stores' and the evidence pool's keys,
the consensus log's records, the one log line that reports its failure, the reactors' names, and the limit on channels. The linter refuses those imports, and reflection on fields, anywhere else.

## Whom a read is for

Damage that a client's read meets must fail that request alone ([T18](bug-T18-a-bad-block-that-is-read.md)), and damage that a block meets must stop the node.
Both read through the same stores, with no context. The node used to tell them apart by nine names of functions on the stack, which broke silently [once already](bug-T49-a-query-by-another-name.md).

| Option | Verdict |
|---|---|
| A second handle on each database, for requests | No. `BlockStore` caches its base and height, so a second one goes stale, and the application has one multistore. |
| Always panic, and let whoever can recover | No. BaseApp recovers inside a transaction, which would make damage a result of a block. CometBFT's gossip does not recover at all. |
| Profiler labels on the goroutine | No. Child goroutines inherit them, and those have nobody to recover. Reading them needs `go:linkname`. |
| The caller declares itself | **Chosen.** `serving.As` calls its work through a frame of our own, which a failed read finds by address. What is not declared is the node's own work, which is the safe default. |

These were reasoned out, and only the last was built. It still walks the stack, but depends on no name, ours or upstream's. T18's six tests pass unchanged.

## Channels

CometBFT allows sixteen channels, takes ten, and we had the other six. Pings were being sent as requests for impossible blocks. Package `mux` carries any number of protocols on two,
one for small urgent messages and one for bulk, at one byte a message. One channel for all was rejected: a channel has one queue, so a ping would wait behind a megabyte.
For that reason the archive, the pool and the offers of block parts keep channels of their own.

## RPC servers

Six files dialled `rpc_servers`, each with its own policy, and each quoted the address in its errors, with any key in it. Scrubbing errors afterwards would have missed the next one.
So CometBFT's client is now given only the scheme, host and port, and the transport puts the rest back as it sends. That also mended an address's query, which the client had dropped without a word.

## What came of it

| Lines, without tests or generated code | f060093 | cb04bc0b | The aim |
|---|---|---|---|
| The root of `node` | 7,014, in 61 files | 1,048, in 16 | Under 2,000 |
| `node` with the seam | 41,443 | **47,928** | Under 38,000 |

**The node grew by 6,500 lines, where it should have lost 3,400.** The estimate behind that aim assumed that code 0 would wait for the block, and that leases would replace warrants. Neither held.
A client that pays in series needed [receipts](what-code-0-waits-for.md), which are a second mechanism, and [warrants stayed](leases.md) for stalls. [Vouching](vouched-height.md), late acknowledgements, derived priorities and the home's format are new,
and made nothing needless. [Staging](one-sync-machine.md) was not built. Some hundreds of lines are only the imports and constructors of packages that used to be one.

A first full run of the tests caught one fault that the seam had made: `errors.Join` around LevelDB's error hid its type, so a corrupt `CURRENT` file was not taken for damage.
