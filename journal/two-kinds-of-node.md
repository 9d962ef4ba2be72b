# Two kinds of node

**The problem.** To carry 1,500 payments a second the node had replaced CometBFT's mempool, index and timers, and wrapped its consensus, with no way
to turn any of it off. Yet `docs/adopting.md` called the throughput work optional. A chain with ten transactions a second had to take it all, and
give up its own mempool, in order to change hands.

**What we did.** Package `node` now runs CometBFT's own parts, and `node/fast` replaces them through one file, `node/parts.go` (a35aff8).
[One page](../internal/compat/README.md) lists what is left, and a test keeps it complete.

## The seam

| Option | |
|---|---|
| Build tags | Two binaries for one chain, and no choice for the operator. Not built. |
| `if config.Fast` in one package | Adopters would still link, and have to review, some 5,000 lines that they never run. Not built. |
| **A struct of constructors, where nil means CometBFT's own** | Chosen. The compiler keeps the two apart, and `go list -deps` shows it. |

There are five switches and no setting for the kind: a node with all of them off *is* standard. A test goes through all 32
combinations, eight to a home, and looks up in each what it saved under the others. A missing switch is on, because linking `node/fast` is itself the chain's choice.

## Heartbeats in a mempool that is first come, first served

They must travel on the mempool's channel, since a stock sentry passes on nothing else. Put in CometBFT's mempool like any transaction, they are
refused while it is full, wait behind its backlog until they expire, stay at home with `broadcast = false`, and are sent only once.

So they wait in a *lane* beside it. The application's own `CheckTx` bounds the lane, at one for each validator that is awaited. We thought of a second
instance of CometBFT's mempool for them, but that too sends once, and a peer that is one block behind refuses a heartbeat. The lane sends again after each block.
With it taken out, the test's new validator is never seated: not with a full mempool, nor without broadcast, nor with the application's mempool.

The same test, run on the fast node, showed that `broadcast = false` silenced its heartbeats too: 539 blocks, and no handoff. It now sends its own regardless.

**A mempool inside the application** was refused at start. Lifting that showed something worse. The SDK takes each transaction out of that mempool
*while it executes the block*, and fails the transaction if that errs, as it does for one with no signature. So any node with `max-txs` set, under the SDK's
own `start`, would have failed heartbeats that the others accepted, and left the chain. `wiring` now keeps heartbeats from that mempool.
Such an application also ignores what CometBFT offers it, so the node adds heartbeats to its proposal. An application could reject that block. If every
proposer went on making such blocks the chain would halt, so a node adds them only if it has seen no other proposal at that height.
[The wiring has since taken that over](own-handlers.md).

## What CometBFT's mempool loses

[An earlier entry](node-mempool.md) found three ways. We began with none of its cures, to see which a standard node needs.

**Out of order.** We guessed that this was rare enough to leave to CometBFT. At 50 payments a second the demo passed. Then `rough.toml`, at 200:

| | Failed in a block, on their sequence | Refused on their sequence |
|---|---|---|
| CometBFT's mempool as it is (a35aff8) | 1,833 | 58,000 |
| Entered one at a time, in order (9199fb4) | 0 | 3,800, and 6,700 more as "catching up" |

Each is a single run of about 150 s of load, stopped by hand, on a 32-core machine with a load average of 240 to 380. Neither kept up: blocks took 10 s and more.
Many of the refusals were the load's own doing: it sent an account's payments in overlapping requests, which only a fast node allows (mended in d59bdf7).
So the runs show what the line does to order, and nothing about speed. A test with eight clients on one account fails without the line.
Clients' queries wait in it too, for the reason that the earlier entry gives, but [not behind their broadcasts](failed-rehearsals.md#queries-starved-on-a-standard-node).

**Sent once.** When two blocks have passed over the oldest transaction, the front of the mempool is sent again, and then ever less often.

**After a restart** the node says "catching up" until it has committed a block. We let it drop what peers sent meanwhile, thinking that the last cure
covered this too. It does only if the peers are ours. With stock sentries, and every validator killed for 3 s, only 620 of 1,105 payments had been saved 100 s later: the rest lay
in the sentries, or behind ones that did. Now up to 2 MB from each peer waits for the first commit. More is still dropped, since to stop reading would hold up the votes for that commit.
The same rehearsal then saved all of 1,297.

What it still loses is what a stock node does: a transaction whose holders all stop. The rehearsal counts those.

**A node that is cut off** first refused every broadcast, as a fast one does. A stock node would have taken it, and passed it on later, so wallets fared worse.
Now a node that has once caught up takes what is valid, and only its refusals become errors.

## What the archive and wallets need of the `kv` index

The archive needs nothing: it has its own record of packets, and asks the index only for more. Wallets need three things that it lacks.

- It says "not found" of blocks that it never saw. The node now knows which heights are indexed, and names them.
- It indexes a block once, after the commit. A start now fills in whatever is missing, newest first.
- `AddBatch`, which is all that CometBFT calls, lets a repeat's failure overwrite the saved result. `Index`, which guards against that, is not used.
  So any proposer could have a saved payment reported as failed. The index's database now ignores a repeat.

**Two mistakes of ours.** A search first waited up to a second for the last block to be indexed, and loaded that block every 10 ms: 18% of a node's CPU.
And it waited *under the application's lock* whenever it came by `abci_query`, through the SDK's transaction service. So did the held answer to a wallet's poll, for
up to a minute: anyone could have stopped a standard node with one call, while a block was late. Calls from within the process are now never held.

## Rehearsals

On standard nodes, single runs of `demo`, `attrition`, `never-ready`, `vanishing` and `there-and-back` passed, as did `demo` on mixed ones, and CosmJS's two tests.
In `there-and-back` the slowest payment waited 0.97 s across each of three handoffs. `rough.toml` has not passed on standard or mixed nodes as this is written. On one
machine with 8 cores it failed on all three kinds, before the load was mended. [The later runs](both-kinds-checked.md) passed it, and give the highest rate.

## Tidying

- The RPC's body was read by three wrappers, and one reply was parsed again to be edited. Now one dispatcher parses a request, and offers its calls to
  *shortcuts*. What none takes goes to CometBFT's handler, which parses it again, since its routes cannot be called in any other way. A standard node has shortcuts only while it joins.
- A full disk was recognised by a line in CometBFT's log. Now, when consensus stops, the node tries to write 16 MB. That misses a disk that was full
  for only the instant between, after which the node stays up, stopped, as a stock one does.
