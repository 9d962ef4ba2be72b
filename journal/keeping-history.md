# What healing may not lose

## The problem

A node that kept every block was down for a while, among peers that pruned. It fetched a new state, and once it was ready deleted what it had set aside: blocks 1
to 40 became 155 to 179. One flipped bit in `index.db`, which may simply be deleted, did the same. Healing had treated all that came from the chain as something that peers could supply again.

Its siblings: damage to `evidence.db` or `tx_index.db`, or to `archive.db` if found while running, also cost everything. Damage to the application's state cost the
blocks, though they were sound. Mending the chunked store in place lost its old versions. And what was set aside was deleted to make room for a download.

## Options

- **Always wait for the missing blocks.** Nothing is lost, but `min-retain-blocks` is 0 unless it is set, so most validators would stop mending themselves. And waiting does not mend damage.
- **Always go on, and keep the old files.** An archive would get a hole that nobody asked for.
- **Both.** Kept. A node waits if it holds a whole window of over 1,000 blocks, or is asked to keep over 1,000 versions, and skipping would cost some of them. Any other goes on, as
  does one that is damaged. Its former databases move to `data/history/`, and it serves their blocks and results until it would have pruned them.

CometBFT's block store cannot have a gap, so the former one is a second store, under CometBFT's own handlers. Old versions of the state are kept as files, and are not served.

## Snapshot extensions

For a while, a node with any snapshot extension refused the swarm and changesets, and took a listed peer's snapshot on trust. [It now brings them, and checks them](snapshot-extensions.md).
