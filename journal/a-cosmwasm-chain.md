# A CosmWasm chain to rehearse

Larkspur has no post handler, and keeps nothing outside the multistore. So every rehearsal passed while, tried by hand, Gaia never switched and
wasmd's new nodes failed good calls. [`lab/wasmchain`](../lab/wasmchain) has both of those things, and any scenario can run on it.

## Where it lives

| Option | |
|---|---|
| In the laboratory's module | Tried first. `go get` of wasmd 0.61.15 raised 17 other pins, among them IAVL from 1.2.2 to 1.2.6 and go-ethereum from 1.15 to 1.17. `larkspurd` would no longer have been built on what the library pins, and `changeover-lab` would have needed the VM's shared library to start at all. |
| **In a module of its own** | Chosen. The laboratory writes five of x/wasm's messages by hand, which the chain's tests send to the real keeper. The audit replays blocks in the daemon, over an ABCI socket, as it does for a team's own. |

The chain is a `larkspur.Variant`: it adds two modules to Larkspur, and repeats only the list of ante decorators, because one of x/wasm's must come second.
One binary of 140 MB plays the honest, the rogue and the stock node, where three would have added 420 MB to `bin/`. The VM adds 20 MB.

## The fee market

Skip's `x/feemarket`, which Gaia uses, could not be fetched, so the market is our own. It has what matters to a changeover: the post handler moves
coins in every transaction, and fails one that offers no fee. It does not show that Skip's module works. Its price has a ceiling, which the load
offers. Without that the load would have had to follow the price, and a refusal would no longer always be a fault.

The fast mempool used not to call a post handler, so it said yes to a transaction that `CheckTx` would have refused. It now does, and throws the handler's
writes away as `BaseApp` does. A `CheckTxHandler` was passed over in silence, and is now refused at the start.

## A check that needs no replay

No app hash shows that a node lacks a contract's code, until a block calls it. So check 6.4 has each node *run* contracts, every second and after the
drain. The contract only counts its calls, so the audit knows every right answer by counting too, however large the state. It is 749 bytes, written in WebAssembly's
text format, and needs no Rust.

A [planted bug](planted-bugs.md) has nodes take the code as it was ten blocks earlier. With no calls in the load, the chain changes hands and every
other check passes. Check 6.4 fails 27 times.

## What we had not expected

- **wasmvm runs damaged machine code.** It checks a contract's code against its hash, but not what it compiled from that. With one byte of the compiled
  file changed, a call succeeded and returned `"0p00p00p01"` for `"0000000001"`. The check of snapshot extensions cannot see that. A rehearsal with two `corrupt` faults
  had passed, since the damage to other files made both nodes fetch everything again. The example chain now discards the compiled files at each start. A chain that keeps them is exposed, with or without this library.
- **With seed nodes alone, no node could join.** Snapshot extensions are taken only from listed peers, and `seeds.toml` lists none. The nodes said so, and the old set
  carried on. On such a chain a rehearsal now lists peers too, as an operator must.
- **A restarted node failed every query of a contract until its next block.** With the peers listed, `seeds.toml` failed 6.4 fourteen times, at the one height at which it kills the whole set.
  `BaseApp` has no header from a start until its first commit, and x/wasm panics on a block time of zero. The SDK's own multistore hides that in queries, and ours did not.
  The node now gives `BaseApp` the last block's height and time as it starts. Larkspur had the same defect, but no rehearsal asked it anything that reads the time.
- **An outside client could fail the audit.** A call sent by hand ran out of gas, and 6.4 blamed the chain. Only the load's own calls must succeed now.
- x/wasm cannot simulate a transaction that stores code and then uses it, since a simulation stores none. Uploads have a fixed gas limit.
- We had feared that optimistic execution would spoil the VM's caches. It leaves the code of a block that was not chosen on the disk, and changes no result.

## Runs

All were on one machine that other work kept overloaded, so the times say little. No call failed in any, and each of these passed its audit.

| Scenario | Uploads | Calls | Slowest wait from the switch on |
|---|---|---|---|
| `contracts.toml`, standard nodes, twice | 56, 56 | 2,168, 2,111 | 4.1 s, 3.9 s |
| `contracts.toml`, fast nodes, twice | 53, 53 | 2,026, 2,006 | 2.5 s, 1.5 s |
| `damaged-contracts.toml` | 43 | 511 | 3.8 s |
| `seeds.toml`, after both mends above | 37 | 862 | 7.1 s |
| `stock-sentries.toml` | 25 | 740 | 4.6 s |
| Three hosts on one machine, with sentries, an attack, a replan and equivocation | 22 | 191 | 4.4 s |
| Random seeds 1000004, 1000014 and 1000020 | 56, 82, 46 | 1,174, 400, 1,244 | 1.6 s, 1.1 s, 5.9 s |

The contract is tiny. Real ones take far longer to compile, which a node that joins or restarts must do, and that was not measured.
