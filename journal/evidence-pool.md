# One evidence pool on every node

## The problem

In a rehearsal, eight of nine new validators were killed between storing a block and committing it. The block held evidence. They replayed it, as
CometBFT does, with an empty evidence pool in place of their own, so the evidence stayed pending; then they committed it a second time. Every other
node stopped with `evidence was already committed`, and again at each restart. A block's validity depends on a database that no hash covers.

Reading the pool for other ways in which two honest nodes could disagree gave these:

| What the node has been through | What went wrong | Now |
|---|---|---|
| A crash in a commit | The replayed block's evidence stayed pending | The last block is reconciled at each start |
| A power cut | The pool's writes are not synced, so any recent record could be lost | The record of committed evidence is synced |
| `rollback --hard` | The record stayed, so the node refused the same block for good | A record notes its block, and those above the tip go |
| A damaged `evidence.db`, or a stock node's | Nothing could be assumed of it | It is checked against every block whose evidence has not expired, once |
| A join, a wipe or a heal | Consensus panicked on evidence older than the node's headers, and the node dropped the honest peers that sent it | It abstains, and follows the quorum |
| Changesets, with the archive kept | Until the archive noticed its gap, it vouched for old headers and knew nothing of what had been punished since | It serves none across a gap |
| Block sync | Nothing: it goes through the pool | |

## Options

- **Scan the whole evidence window at each start.** It is simplest, but on a real chain that is some hundred thousand headers at every restart, and a
  set that has crashed is waiting. With the records synced, only the last block can be missing.
- **Hold a joiner out of consensus until its archive is full.** That removes the panic, but a healed validator would not vote for a minute or more, and
  never if no peer had an archive.
- **Abstain.** Kept. The pool skips its checks for evidence that is pending, so evidence that the node cannot judge is called pending and not stored,
  and a hook before `ProcessProposal` has the node prevote nil. If over two-thirds prevote for the block anyway, the node goes along.

Wrong guess: that one flag, "something was let through", would do for that hook. Anyone could have set it with a piece of ancient evidence, and so had
every node refuse every proposal with true evidence in it. The hook keeps the height instead.

CometBFT checks evidence of an attack on light clients even when it is pending. For that kind consensus still stops, and the node restarts once its archive is full.

## Seen

`evidence-twice.toml` passes, with five validators crashing in a commit. On the earlier daemons it ends with `evidence was already committed`. The
first version of the node's own test passed without the fix: both of its validators crashed, and the slower never stored the block. With one crashing, it fails
as the rehearsal did.

## What else lies beside the state

- CometBFT's index misses a block at a crash. Package `txsearch` fills such holes.
- A joiner's consensus parameters come from an RPC server, and only the block's limits are under a hash. The SDK returns them all with every
  block, so a lie lasts for one block.
- Proposer priorities are under no hash at all. An RPC server that lies about them can make a joiner expect the wrong proposers, as in
  CometBFT's own state sync. The light client compares them between servers, so name two that differ. Not mended.
- What an application keeps outside the multistore: see [what healing may not lose](keeping-history.md#snapshot-extensions).
