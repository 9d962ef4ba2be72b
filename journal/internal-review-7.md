# The seventh internal review: the shortcuts, the relay and joining

One reviewer, who had written none of it, read the fast node's newest parts and the changes to joining. The question was what could
fork or stall a chain, or let one stranger, validator or listed peer hurt the others. It was a short review, and mostly by reading.

## What was found, and mended

| | What could happen | Why | The mend |
|---|---|---|---|
| 1 | **A proposer could fork a network** in which only some nodes take the shortcuts of execution | A payment with a malformed fee granter and too long a memo made the shortcut panic, where the SDK refuses the memo first. The code and the gas differed, and both are in the next header. | A panic leaves the payment to the SDK. |
| 2 | **A node on the chunked store could compute another result than one on stock IAVL** | The SDK's branch of a store goes on giving what it first read, and ours read again. A module that writes through a context while it holds a branch of it would see the difference. We know of no such module. | Ours keeps its reads too. That is 627 allocations a payment in place of 615, and the time was lost in the noise. |
| 3 | **Anyone could stall for good a chain whose `ProcessProposal` runs the ante handler**, if its validators use the fast mempool | A payment that has gone bad, say because its account was emptied, was looked at again only after three blocks. Every proposal held it, so none came. | After a rejection, that height's proposers check every payment in full. |
| 4 | A listed peer could fill blocks with payments that pay no fee, and never lose its trust | Signed by one account in another's name, such a payment passed skimming. The sampled full check stopped at the other's sequence, which counts against nobody. | That mismatch is now a fault. |
| 5 | A node that lists a peer which does not list it waited 400 ms more for each large block | It asked for the whole block, was ignored, and waited for that before it took up the same peer's offers. | The request now stands for every part that would have been offered. |
| 6 | A listed peer could delay a block likewise | The relay kept a part that came on the wrong channel, which consensus then ignored. | It keeps only what came on the right one. |
| 7 | A lying listed peer could get the honest ones shunned by a joiner | It copied their inventory of snapshot extensions, and gave it for an earlier height. If the application refused that, all who had given the same list were blamed. | Only those who named that height are blamed. |
| 8 | Two data races | `PartSet.IsComplete` takes no lock. And CometBFT sets its first timeout from another goroutine than all the later ones. | A rehearsal of a race build, with eight restarts, gave 91 reports before and none after. All were of the first race; the second was found by reading. |

Each of the first seven has a test that failed before its mend. Those of 5, 6 and 7 test the part alone, and no rehearsal has shown those three.

The first was missed because the earlier test of the shortcut made one change to each payment, with the SDK's builder, which cannot write a malformed address.
`FuzzPaymentsWithSeveralFaults` writes the envelope itself and spoils up to three fields. It found the fork with its first seed. About 60 more seeds, of 3,120 payments each, found nothing after the mend.

## One validator that equivocates

An earlier run on a saturated machine had slowed once a validator began to equivocate. We guessed that evidence cost the others processor time, and it does not:
in two runs, three honest validators each used 20 to 31% of a core before it began, and 23 to 27% while it went on.

The cost was in time. The rogue shows half of its peers a proposal of a block that does not exist, so each of its turns ran to the end of `timeout_propose`.
That lasts until the hub has removed it. With couriers at work and an epoch of five blocks that took about ten blocks, but a real hub's epoch is an hour.
So we paused the couriers. There were seven fast validators, blocks of 500 ms and 100 transactions a second, and the fourth largest equivocated. Each row is one run.

| | Blocks in 46 s | The slowest payment |
|---|---|---|
| No equivocator, from the same runs' pace | 94 | 0.7 s |
| It gets its whole timeout | 62 | 2.8 s |
| **It is hurried like an absent proposer, once a block holds evidence against it** | 89 | 1.0 s |

Evidence in a block is proof, and every node has it at the same height, so they give up on the round together. We did not hurry a proposer merely because
its last turn failed: an honest one that is slow would never get another long enough.

## The gate and a queue

No rehearsal had been seen to hold the gate for a backlog. `queue-at-the-gate.toml` limits blocks to 50 KB and sends a burst as the plan is approved. All the new power was
ready at height 89, and the gate stayed shut for about 30 s while up to 4,000 transactions waited. It armed at height 144, as the queue emptied, and the chain changed hands at 151 with every promise kept.

## What held, by reading

- **The cache of good signatures.** An entry names the transaction's hash, the chain, and each signer's number and key. Skimming can vouch only for the account of the key that signed,
  and no other account has that number. Where libsecp256k1 refuses a signature, the SDK is still asked.
- **The hold at L.** The relay passes votes on to peers, but hands consensus only proposals and parts. The feeder's votes go through the hold.
- **The relay's memory** is bounded by three heights and the next round, and it passes on nothing that would make a stock peer drop it.
- **Late events.** The index reads blocks from the store, so a dropped event changes no answer about a transaction.
- **Skipping ahead at a start** leaves the sign state and the waiting transactions alone, and is refused to a node that keeps history.

A listed peer that falsely said it had changesets made a starting node give up its blocks. This review only read that. It has since been [reproduced and mended](joining-far-apart.md#nothing-is-given-up-on-a-peers-word).

## What is left

- A validator that votes and never proposes still costs a `timeout_propose` at each of its turns, as on any CometBFT chain. A standard node waits as long for one that equivocates.
- Where `ProcessProposal` runs the ante handler, finding 3 still lets anyone spoil a round at each height. Such a chain should turn the fast mempool off.
- A listed peer can answer the feeder first with false blocks. The node then catches up at consensus's own pace.
- The screen, vote extensions through the relay, and mixed networks were read and not attacked.
