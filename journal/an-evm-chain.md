# An EVM chain

**Problem.** A chain on cosmos/evm passed the conformance test, `start --check` and the doctor, and then failed every Ethereum transaction after the switch. Its filters broke at adoption.
On SDK 0.54 it could not start at all, since the node refused `mempool.type = "app"`. We wrote [such a chain](../examples/evm), and ran ethers against it.

## The proposer

The EVM asks staking for the proposer's operator, in every transaction, call and estimate. `wiring.Proposers` answers by the source that signs that height.

- **Asking staking first, and the list second,** is what `ValidatorStore` may do, since an address is the hash of its key. Here it would be a theft: staking takes any consensus key with no proof of possession, so anyone could collect what contracts pay to a listed validator.
- **With no payee,** the answer is the zero address. The fee collector is a blocked address.
- **v0.6 does not decode the operator's address.** Its `COINBASE` is the last 20 characters of the bech32 text, on stock chains too, while a block's `miner` is decoded. v0.7 mends that, and no one string suits both. `Raw()` writes the bytes as the text, with a codec to match.
  We did not choose by the build's version, since a `replace` would then change consensus.
- **Wrong guess:** that a query of a height from before adoption sees an empty store. On SDK 0.53 with stock IAVL it sees nil, and panics, so no older block could have been shown. The example starts with the module, and so could not have found that; the adopter's test does.

## Catching it before the plan

| Option | |
|---|---|
| Refuse a module named `evm` unless `Proposers` was made | It does not show that the keeper was given it, and refuses a chain's own stand-in. |
| An Ethereum transaction in the conformance test | Built, as `Transactions`. But a team must think of it. |
| Ask the EVM's query `ValidatorAccount` about an address that nobody has | Built. It goes through the very keeper, needs no import, and works over RPC too. `Load` and the doctor both ask. |

## The client of the JSON-RPC server

The SDK gives that server CometBFT's local client, which would go around our gate. Ours went through the gate, by JSON over a pipe, and differed in three ways.

1. **It could not subscribe.** A websocket client of the node's own port would do, but CometBFT's drops events when its channel is full. Ours reads the bus, holds each event until its block is vouched for, and stops the node if 262,144 go unread.
2. **JSON spoils bytes that are not UTF-8,** and the EVM puts its Bloom filter raw into an event. `eth_getLogs` crashed, though filters and subscriptions were right. Block results now skip JSON.
3. **Its searches did not wait for the last block's index,** and the server looks up each transaction of a block that it shows. We found that by reading.

## The mempool of type "app"

| Option | |
|---|---|
| CometBFT's own, with heartbeats on a channel of theirs | Not built. It sends a transaction once, to the peers of the moment, and its size is always 0. So `may_leave` and the backlog in a heartbeat would be false. |
| A third backend, which lists the application's pool by `Select` | Not built. It would repeat the stock backend's inboxes, resending and lane, and cosmos/evm's `Select` waits on its recheck of one height. |
| An adapter under the stock backend | Built, in about 150 lines. CometBFT's ordinary mempool holds a copy of what the application accepts or yields by `ReapTxs`. |

The adapter costs a second copy of each transaction, a second run of the ante handler for what outlasts a block, and `InsertTx`'s freedom from the application's lock. We have not measured that against a stock node.
In the test, a node takes 450 transfers in any order while the only validator is down, and all are saved once it is back.

- The stock backend checks a passed-over transaction as if it were new. This application refuses what it has already, and leaves the sequence alone, so the copies behind it would have gone. The ante handler now judges those too.
- We first gave the mempool the node's event bus, as cosmos/evm's `start` does. It subscribes with room for one event, and never again, so two quick blocks could stop it for good. The node now calls it after commits.
- v0.6 refuses a nonce that is ahead, and keeps it. So "has not kept" was false, and an error with no code from an application's own `CheckTx` now leaves the outcome open.
- v0.6 broadcasts what it promotes, from inside its pool, while `CheckTx` waits for that pool. Our broadcast waits for a block. The example queues those for `Running.Offer`.

## What is left

The front end cannot read an Ethereum transaction's nonce, so only a block gives it code 0. On v0.6 `eth_sendRawTransaction` therefore takes a block's time, and a client that awaits each answer sends one a block.
Teaching the front end those nonces would give it a receipt in milliseconds.

On v0.7 the server goes around the front end, and so does a nonce that is ahead on v0.6. What they had answered was lost if the node died before its gossip, as on a stock node. Both now wait for `Running.Keep`, which puts the bytes
in the custody of two nodes. A plain broadcast would have been simpler, but it would hold a nonce that is ahead until its timeout, and a client that sends out of order would never fill the gap.
