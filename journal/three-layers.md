# Three layers that the folders show

**The problem.** The design review of 0.3.0 found that importing `node` linked the "optional" chunked store and the swarm, that `internal/` was one flat list, that the stores registered their own RPC routes, and that several ideas were written more than once. The aim was also to bring `node/` and `internal/` from 91,418 handwritten lines to under 87,000. **That aim was missed:** see the last section.

## The folders

Go lets only `node` import `node/internal`, and the laboratory and the tool import most of `internal/`. So only two packages could move into `node/internal`. Another 23 went into `internal/module`, `standard`, `fast`, `tool` and `testing`. What several layers use stayed, and so did `compat`, `larkspur` and `overview`, to which the manual of 0.3.0 links. The linter's list of what the module may import fell from 14 of those packages to one folder and four helpers.

## The store and the swarm

The node now knows them as interfaces, in `storeseam` and `statesync/swarmseam`. Package `node/chunkedstore` fills those in. `TestAStandardNodeLinksNothingOfTheFastOne` checks `go list -deps` of `node` and of two daemons.

| How a daemon asks for the store | Why, or why not |
|---|---|
| Importing `store`, as it does already | Needs no new line. But `store` would then link the swarm and parts of the node, and imports would run both ways. |
| `Options.ChunkedStore` changes its type | Every such daemon of 0.3.0 stops compiling, with an error that does not say what to write. |
| A second option beside it | Two fields for one choice, and fast daemons must change too. |
| **A blank import, as for a SQL driver** | Chosen. `node/fast` has the import, so only a standard daemon on the chunked store adds a line. It costs two global variables, and a fast daemon on IAVL still links the store. |

Without the line, `AddCommands` panics and names it. An error from `start` alone would have let the binary be shipped, and fail first on an operator's machine.

**A wrong guess** was that only state sync and the opening of the store used it. The standard node on IAVL used three parts of it as well: the mempool borrowed its cheap branch, queries its encoder of subspaces, and the checks of the disk its file names. Those are now `internal/branch`, `subspace` and `chunkdir`. The last matters for safety: a daemon without the store must still see that `chunked.db` holds a state.

## Routes

`archive`, `history` and `outcome` no longer import `rpc`, and the linter keeps it so. They give answers, and `api` routes them. `txindex` still imports `rpc`, to give up a call's turn while it waits for a block. The archive still reads Hermes's `User-Agent`, next to the rule that needs it.

## Signed messages

Pulses, signatures on results and receipts already shared a verifier. The signing guard's calls and the swarm's inventories each had their own. All five now use package `envelope`, which also holds the beginning of each text, so one test shows that none can pass for another, or for a vote. The pulses' own memory of a grant went, since the verifier remembers it.

The encodings on the wire did not change. A warrant and a grant are still two types: a warrant that is given in a stall names a round, for which a grant has no field.

## What was not replaced

| Ours | The ordinary way | Measured | Decision |
|---|---|---|---|
| `rpc/direct.go` | `net/http` | `BenchmarkASingleCall`: 30 to 35 µs and 11 allocations, against 91 to 95 µs and 53 | Kept. Every payment pays this. |
| `rpc/plain.go` | `encoding/json` | `BenchmarkParsingABroadcast`: 0.9 to 1.0 µs, against 6.8 to 7.6 | Kept, likewise |
| `configfile` | The SDK's confix 0.1.2 | See below | Kept |

Those are three runs each, on four busy cores, with under 1% of steal.

We ran confix's `config set` on an `app.toml`. It refuses a key that the file lacks, which is what `convert-store` meets in an older home. With the key there, it dropped the comment on that line, rewrote other lines, and changed the mode from 640 to 600. It replaced a symbolic link with a file, and left the link's target as it was. Our tests forbid each of these.

## The number of lines

It rose. The seams added 342 lines, and the routes and the envelope about 135. With the other work of the same days, the count was 92,468.

| Where we looked | What could go |
|---|---|
| `deadcode`, from every program of the laboratory and the tool, and a search for names that occur once | Three names, 10 lines. The other finds are used by tests or by chains. |
| A clone detector, on handwritten code, from five lines up | Nothing in its first 40 of 291 pairs. Most are lists of imports or constants. The largest true one is 11 lines, for two versions of IBC. |
| Code for earlier releases | It reads the data that they left, which every later release must open. One exception, of a few lines, lets through a ping of 0.1.0. |

To lose 5,000 lines, a feature has to go. That is a decision about the product.
