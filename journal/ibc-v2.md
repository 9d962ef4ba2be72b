# IBC v2: a pair of clients in place of a channel

## The problem

IBC v2 has no connections and no channels. Two light clients each name the other as their counterparty, and packets go between them.
Everything of ours that found a link did so through a connection, and everything that filed a packet did so under a channel. So on a chain with IBC v2:

- a courier passed over those clients, and they stayed below the handoff header;
- `status` and `doctor` did not list them;
- the archive dropped their events, which have the names of the classic ones and another shape.

## One shape for both

Each of the archive, the relayer and the audit could have had a second path for IBC v2. Instead each takes a client for the end of an unordered
channel that has no port, and keeps in one file what really differs: the events, the keys, the commitments, and a deadline in seconds.
This was decided by reasoning, and the second path was not built. The gain is largest in the audit. Its checks of packets are the same code for both, so none can
be forgotten for one of them, and [each is shown to fail](../lab/audit/v2_test.go) on a doctored record of IBC v2 as well.

The archive keeps a payload's fields, and not the encoded packet that the event holds. A commitment covers the fields, and not their encoding,
so a peer could have padded a true packet with anything. Decoding a peer's list of payloads would also have needed a bound of its own. ibc-go v10 allows exactly one.

## Which clients count

There is no handshake. Whoever creates a client may name any counterparty for it, and a client that names a real chain's client looks like a link. So couriers
and `status` count a client only if it is named in return. That takes a transaction on both chains, as a connection does. The archive asks nothing of the other chain, and keeps what its own has committed to.

## Listing them

ibc-go has no query for the clients that carry IBC v2. The first version listed all clients, and asked each for its counterparty. That is a query for each
client, and the list itself walks through every header that any client holds. It also fails as a whole if one client is of a type that the chain
can no longer decode, and a joining node would then never have become ready.

A client gets a send sequence when it names its counterparty, and those keys lie together. [One query of that prefix](../internal/v2clients) lists just the right ones.
It relies on a layout of keys that ibc-go exports, and a test holds it to a real ibc-go.

Stock IAVL answers that query from the tree that a block is being written to. A fast node therefore holds it back meanwhile, as it does every reader of stock IAVL,
and the archive passes over a client that committed state does not know yet.

## In rehearsals

A link with `v2` gets a second pair of clients. Naming counterparties on the clients under its connection would have been less work. But the channel's relayers and
the couriers would then have taken those clients across the handoff, and a courier that ignores IBC v2 would have passed. For the same reason a link counts as recovered only once each protocol has carried a packet.

Hermes 1.11 has no IBC v2. Refusing `v2` beside `style = "hermes"` would have broken the rule that any keys go together, and dealing those packets to other
groups would have undone `behind`. So one of our relayers runs beside Hermes, with its own key, for those packets alone.

## What the runs showed

All were on one busy machine, and passed unless the table says otherwise.

| Run | Packets sent | Over IBC v2 | |
|---|---|---|---|
| [The test](../lab/e2e/v2_test.go): the relayer stops before any new node exists, and wakes 300 blocks after the old set has left. No courier helps, and nodes keep 50 blocks | 376 | 186 | All were received |
| The same, on nodes whose archive passes over IBC v2 | 382 | | **Failed**, as it should: 25 were never cleared, and all that the audit named were of IBC v2 |
| Two links served by Hermes, one of them late, with timeouts of up to 48 hours | 1,142 | 530 | All were received |
| Fast nodes, with all relayers reordering, then duplicating, then lying, and timeouts from 3 s | 3,747 | 1,566 | 377 were refunded, and none left pending |
| The CosmWasm chain on standard nodes, as three hosts, with late relayers that only skip | 561 | 156 | All were received. An earlier run failed 1.9 alone, before that chain could be replayed |
| Random seeds 1000003 and 1000005 | 527, 1,165 | 174, 519 | All were received |
| [`no-refunds.toml`](../lab/scenarios/no-refunds.toml) | 14,549 | 4,262 | None was refunded. The slowest link had carried a packet by each protocol 13.3 s after L+1 |

## What is left

- The relayer of the bridge to Ethereum is given transactions' hashes, and asks `tx` for them. The archive does not answer there. A joining node can prove a
  packet, and prove a transaction, but not that the one sent the other. In a search, a packet in the wrong transaction does no harm. On `tx` it would be a false answer to a wallet.
- The searches that the archive is tested with are in the forms that public relayers of IBC v2 use: by client and sequence, and by client and height. None of those relayers has been run.
- A later ibc-go allows several payloads in a packet, and lets a channel's id stand for a client. The archive would pass over the former.
