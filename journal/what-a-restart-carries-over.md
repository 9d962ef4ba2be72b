# What a restart carries over

## The problem

`recover` promised the same chain with other validators, but an export is not the whole chain. Internal reviews followed [the guide](../docs/guides/lost-set.md) and lost three things.

- **The packets in flight.** State has only their hashes. A relayer takes the rest from events, on the chain whose proofs it takes. Hermes found nothing on the new chain, and had no proofs from a node on the old data. The coins stayed in escrow on both sides.
- **A scheduled upgrade.** x/upgrade exports nothing.
- **Consensus parameters.** The SDK exports three sections. Vote extensions were turned off, and from SDK 0.54 the `authority` section goes too.

## Packets

| Option | Why not, or why |
|---|---|
| Tell the team to give a courier the old data's node as its second endpoint | It worked, but by accident, and only for our relayer. That node must then run for as long as a trusting period. |
| Have our nodes keep their archive across the reset | Stock nodes have none, and nor would a node that joins later. |
| Refund them in the genesis file | The counterparty may have received some, and each application refunds in its own way. |
| **Emit their events again in the first block** | Relayers already search blocks' events, for packets that modules send. It needs nothing of them, or of the node. |

The command reads the commitments from the export, and finds each event on the named nodes. It keeps only one that has the hash that state holds. An export has every acknowledgement ever written, so it asks the counterparty which packets that has not cleared.

The module keeps the events in memory between `InitChain` and the first block. We first meant to store them. But a node is given `InitChain` at every start until it has committed that block, so memory is enough, and no app hash changes.

The price is that the file depends on more than the export. A relayer that settles an acknowledgement between two survivors' runs gives them other hashes, so the guide stops relayers first. An event that no named node has is a warning, and not a refusal: old chains have packets that no relayer has been able to find for years. A link that is skipped is not carried, which also keeps a stranger's packets to a false chain from swelling the file.

## The upgrade

| Option | Why not, or why |
|---|---|
| Say so, and have the team propose it again | The vote may outlast the height. |
| Add a proposal with made-up votes that passes in the first block | It works on any daemon, but falsifies history, and fails where x/gov is not the authority. |
| Have the module export it | Every ordinary restart would then keep it too, and one onto the new release would halt with `BINARY UPDATED BEFORE TRIGGER`. |
| **Ask the nodes, and put it in a field that only `recover` writes** | The module sends x/upgrade its own message in `InitGenesis`. |

An upgrade that is due in the first three blocks moves to the fourth. The trial runs the old daemon, and a new one cannot add stores to a chain that has committed nothing. The client state of an `MsgIBCSoftwareUpgrade` is not carried, since it names the old id's successor.

A daemon of 0.4.0 knows no such field. The command then leaves it out, and says what was lost, and what to do.

## Parameters

The sections that the export lacks are copied as JSON from a node, so that one which this release does not know survives. Vote extensions begin at the first block, and not at their old height, above which an application demands the last block's. The trial has no keys to sign any, so there they begin at its last block.

We first asked only for the state after the last block. A node that was started in the stall does not serve the next height's parameters, and ours refuse a block whose results no quorum has signed. The command then goes by the block before, and says so. Only a change in that very last block is missed.

## Tests

`TestWasmdOnSDK50RestartsWithoutALostValidatorAndSettlesItsPackets` has two wasmd chains and Hermes, with four packets in flight. The story `expiring` of `TestTheGuidesLeadThroughAChangeover` has three, on our nodes. Both require the escrow to equal the vouchers.
