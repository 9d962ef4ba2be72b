# Checking a state that is too large to replay

## The problem

The audit replays a run on IAVL only up to 1 GB, so no large run, and no timed run of `surge.toml`, had its final state checked against its blocks.
It had proofs of 32 balances, but those show only that a node holds what the validators signed. If every validator's shortcut of execution had the same bug, the run passed, unless the supply or an escrow was wrong too.
That matters most while execution and the store are being made faster.

## Options

| Option | Outcome |
|---|---|
| Replay on IAVL | Stock IAVL holds genesis in memory: [0.3 GB peaks at 2.8 GB](synthetic-state.md). |
| Replay with the SDK's execution on our store | It takes another generation of the state, and would share the store's bugs. Not built. |
| Book every account, and ask for them all | Two million proofs. Not built. |
| Book a sample from the `coin_spent` and `coin_received` events | Those come from the execution that is being checked. |
| **Book a sample from the signed bytes of each payment, and from events only for what else there is** | Chosen. Sends, multi-sends, outgoing IBC transfers, Larkspur's payments and their fees are read from the transaction. |

The lab names the sample in the manifest, with its first values, since the audit may import nothing of the chain's. It has up to 500 accounts and 500 records. Half are the first, which the load favours, and half are spread evenly. A varied load adds first-time recipients.
After the load each entry is proven once, by the nodes in turn, so the cost is about 2,000 proofs whatever the number of nodes. The audit also judges every other proof of those entries that the record has, at its own height.

## What it misses

- A bug that hits few accounts, and none of the busiest. One that hits 2% of all accounts escapes the 250 that are spread with a chance of 0.6%.
- A receipt or refund of IBC that is wrong in both its events and the state. Checks 3.x cover those.
- The contents of records that the run made or amended. Only their number is checked.
- A team's own chain, whose fees and messages the audit does not know.

`TestADoctoredSampleFails` and `TestAPaymentThatTheStateDoesNotShowFailsWithNoReplay` show it failing on a real record whose books are changed. It has not been run at 30 GB.
