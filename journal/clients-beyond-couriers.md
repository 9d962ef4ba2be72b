# Clients that no courier can update

## The problem

Every light client needs L, the old set's last header. A courier delivers it only to a Tendermint client on a Cosmos SDK chain that takes updates from anyone.
The bridge to Ethereum is not such a client, and its relayer always aims at the newest header, so it would stick. Reading the doctor with such links in mind showed four faults:

- A link whose client on our side is of another type, as a client of Ethereum is, failed to be read and dropped out of the list.
- One whose far client is of another type was `unreachable` or `unwatched`, and the advice was to name an endpoint, which cannot help.
- A client with a list of allowed relayers looked healthy until the handoff. The advice was then to run a courier, which cannot help either.
- "Every linked chain has the handoff header" got a tick for links that had not been read, and for a client that lacked it but was also close to expiry.

And every verifier that had crossed a handoff on chain was ibc-go's. Hermes uses tendermint-rs, but nothing had shown ibc-rs's client to accept our headers.

## What can be known, and from where

Our chain records the id of the far client, in a connection or as an IBC v2 counterparty, and an id begins with its type. So **the type needs no endpoint**.
Who may update a client is only in its host's state. An id of `07-tendermint-N` proves little by itself, since Namada and Penumbra use it too. So a link passes only if
the client, its status and its list of relayers were all read, and otherwise the check is skipped for it by name. ibc-go's list came with IBC v2, but binds a client under a connection too.

Findings are warnings, never problems. Anyone can open a link, and a stranger should not be able to fail a chain team's check.

Two more things were considered and not built:

- **Simulating an update** would also catch a host that turns relayers away in its ante handler. It needs a funded account on every chain, and the doctor is mostly run without one.
- **Decoding wasm clients**, for their height. No chain in the laboratory has 08-wasm, so that code could not have been tested. The trusting period is inside the contract's own data anyway.

## The export

L with its commit and both sets is the same for everybody, but is not quite enough: an IBC update also carries the set that the client trusts, and a client that is far
behind may need headers before L. So `--trusted-height` adds finished client messages, found by the couriers' own search. The rest is in the RPC's JSON, which tendermint-rs read with no conversion.

Our reader of light blocks stops checking signatures at a quorum. Another's verifier need not stop at the same one, so the export checks them all.

## The verifiers

`ibc-client-tendermint` 0.57 is built on tendermint-rs 0.40, so the light client is 0.40.4 and not the newer 0.41, which would have built the library twice. A first build took 52 s
(173 s of processor time) on a busy machine, and runs beside Hermes's.

The other rehearsals in `make interop` have no node that joined after L, and with blocks of a second they would take minutes to prune. So this one has its own, with blocks of 200 ms and no
linked chain. It takes 48 s. In one run the verifiers trusted height 35, L was 122, the wiped node joined again at 160, and the tip was 192.

| | Skip from 35 to 192 | By the export | By its own bisection |
|---|---|---|---|
| `tendermint-light-client` | Refused: a trusted power of 0 signed | 122, 192 | 114, 119, 122, 192 |
| `ibc-client-tendermint` | Refused likewise | 122, 192 | It has none |

Neither needed any change to the node or the export. The one failure on the way was the test's own wrong guess at the words of a refusal.

On real processes, a client for IBC v2 that allowed one other relayer was still below L 60 blocks later, while the courier had taken its neighbour across. The command that the doctor printed,
run against a new node, gave the message that freed it.

## L+1, stock tools and 08-wasm

An internal review read more relayers' source, and found that our own guide would have let a client expire. IBC Eureka's relayer looks for a block's proposer in the *next* set, so after a total swap it can load L neither as a target nor as the trusted block. We left every client exactly there.
Couriers and the export now go one header further. That is still by reading: no Eureka relayer was run.

| Option for the courier | Verdict |
|---|---|
| **L at once, and L+1 if the client is still at L** | Chosen. On a link with traffic a relayer has moved it by then. An idle one costs a second update, which never draws on the reserve. |
| Wait for L+1, and send both in one transaction | One fee fewer, but a new set that is slow to start would hold back L. |
| Always the tip, in place of L+1 | It would do for Eureka, and is what a pruned stock node gets. But it is another header for each courier, so rivals' updates would not be the same. |

The export's updates were protobuf, and `tx ibc client update` reads JSON, so no command could submit them. Each now has both, and a third form for 08-wasm.

**A real 08-wasm client could be built after all,** from the crate `ibc-client-tendermint-cw` 0.57.0 and ibc-go's module at 10.5.0. Two tries failed first: Rust 1.81 had no wasm target to be had here, and wasmvm 2.2.4 refused what 1.86 wrote (`reference-types not enabled`) until `wasm-opt` had encoded it again.
The contract keeps the usual states in an `Any` inside the wrapper's bytes, so serving it takes one unwrapping and one wrapping. With those, our handshakes, the courier's update and its rescue of a packet all passed against it, first time. The wrappers are read by their fields' numbers, since the module that defines them links the virtual machine.

## Crossing by an overlap

With no courier, both verifiers went from height 2 to the tip in one step, in a set that had the seat which nobody holds. A relayer that only skips woke 5,269 blocks late, and crossed at once. That test takes 275 to 410 s on three crowded cores.

**The first test of Hermes with `trusted_node = true` proved little.** Its control, with no overlap, passed too. The link had a packet in nearly every block, so one of Hermes's updates was L itself. Hermes now sleeps through the handoff, by `behind = 10`. It crosses with the overlap, and the control fails checks 2.1, 2.8, 2.9, 3.2 and 3.8 (one run each).

## What is left

- No prover or Namada chain has been run. The wasm client ran on ibc-go's test chains, and not in a rehearsal or in CI.
- The doctor cannot tell when a client of another type has crossed, so its warning stays.
- If our own client is of another type, the doctor does not know which chain it follows, and reads nothing there.
- A courier goes on trying a client that refuses it. That costs no fees, since it simulates first.
- A courier is built on CometBFT 0.38, so it cannot follow a chain that has a `secp256k1eth` validator.
