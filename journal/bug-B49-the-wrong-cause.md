# B49. A stock node's log and the doctor named the wrong cause, or none

**Found by** an internal review.

| How it showed | Cause | Fix |
|---|---|---|
| The doctor and `status` said that a node 70 blocks behind had caught up | CometBFT never sets `catching_up` again | A stock node is `behind` if it lacks over two of the chain's blocks, and those took over 10 s. The doctor exits with 1. |
| Whatever kept a validator from being counted, the doctor said that its daemon might have no sender | It could not ask | The daemon answers a query with its sender's reason, which the doctor prints |
| A stuck node's last line was `The chain counts this validator as ready` | The sender acts only after a block | It says when none has come for 40 s plus four blocks' time |
| A node that had fallen behind blamed its clock | The two look the same | It names both |
| With `broadcast = false`, the log blamed the peers, and the doctor passed the settings | Neither read that setting | Both name it |
| `changeover heartbeats` was silent after its node took another key, and logged its address as raw bytes | `poll` dropped the error | It logs that once, and the address in hex |

**Cost.** A stock node's RPC tells anyone why its key is not counted, as `/changeover_node` does on ours.

**Tests.** `TestAStockNodeThatHasFallenBehindIsNotReady`, `TestANewValidatorThatHasFallenBehindIsToldThatThisIsWhy`, five more of the doctor's cases, and the last three of `x/changeover/ready/keyfiles_test.go`.
