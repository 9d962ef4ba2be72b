# Internal review 39: the changes for speed

Three reviews tried the changes between f34227ae and 93b7f009 on real nodes. **They saw no fork and no lost payment.** Each found a bug that those changes had brought in.

| Part | Found | What held | Not tried |
|---|---|---|---|
| Blocks by short ids, and rounds | B240: one proposer could take a relaying node to 6 GB. A paused node took 8 to 18 s to catch up. Both are fixed. | 70 pauses, kills and cuts under load, on rings, meshes and behind sentries. Double proposals. A configured peer's junk and bombs. Two handoffs with hung validators. | Vote extensions, ids that collide, and lost packets. The older peer was f34227ae, since 0.4.0 has another consensus version. |
| The path of a transaction, and the store | B245: folded chunks stayed in memory until the next checkpoint. It is fixed. | 207,000 transactions with kills at and between checkpoints, 2,806 proofs at old heights, and 2,298 answers beside a stock node's. Stops between execution and vouching. A home of 0.4.0. | The scrub, the index's pruning, the heap's limits and the cached polls were only read. |
| Relaying, a stock node's index, and joining | B250: the fix of B188 was slower on a narrow link. It is fixed. One block was lost from an index with `discard_abci_responses`, once in 135 stops, which is open. | A rescue of 7,784 packets and a relay of 13,644, with expiry and closing channels. Both first failed 3.2 and 3.8 on starved cores, and passed unchanged with more. | A lagging endpoint, and a peer that lacks heights |

A fourth review tried those fixes. B240's held, and B245's held over 1,400 blocks with frequent checkpoints and seven kills. B250's had made a joiner keep to slow peers, which is [B255](bug-B255-slow-peers-in-the-majority.md). That is mended only in part, and nobody has reviewed the mend.

## Tests that were changed

These are less strict than they were. Each needs the system mended, or a replacement as strict.

| Test | Was | Is | Why |
|---|---|---|---|
| `TestTheDoorAllowsForWhatItCannotCount…` | Twice the door's target | 5 s | The timed samples that held it [are gone](the-queue-in-blocks.md#what-stands-in-the-way). |
| `TestOverloadKeepsTheChainBusy…`, below 1.3 times the capacity | 5 s | 10 s and a block | Such a load begins as a peak does, and peaks are now queued. |
| `queue-at-the-gate.toml` | A burst of 400 a second from 20 | The same from 200 | The door now refuses the first, as B161 asks. |
| `TestWhatIsSyncedHasItsNameSyncedToo` | Left out the journals of the snapshots' list | Its tables too | [The SDK writes those.](bug-B225-tests-that-assumed-an-order.md) |
| The guides' stories | `wait-tx` had to report the block | A lookup at its timeout may | [B227](bug-B227-wait-tx-can-miss-a-block.md). No second reader has checked this. |
| K5's | Five cores, then four, then three | Five | The old one could never pass. |

The other changed tests are as strict, or went with their mechanism.

## Leads

- **Unexplained:** in one full run of the tests, a rehearsal's gateway answered `channel not found` of a channel whose handshake had begun, until the link's opening gave up. Its logs were lost, and 24 more starts passed. Other networks with the same chain id were then running on ports in the lab's range, and a gateway takes any such node at a joiner's port for its own. That would explain it, but so would a wrong answer.
- On standard nodes with 100 payments a block, a flooding account's admitted payment once waited 22 s.
- A home that discards results, and has been on the stock `start` and back, answers `not found` for transactions of blocks that it holds.
- A rehearsal behind sentries counted two payments as sent again after code 0.
- A courier's rescue sent 238 redundant messages, where f34227ae sent none, in one run each. A closed ordered channel refunds only about 170 packets a pass.
- By reading: a node that drops an early compact block is not sent it again, and waits 3.2 s behind a single sentry. Chunks that are folded again during a checkpoint are undercounted until the next. A cached poll can answer, correctly, at a height that has since been pruned.
- `node/internal/rpc` now links the SDK, so the race suite leaves it out.
