# An Ethereum hash waits for its block

**The problem.** A wallet takes the hash from `eth_sendRawTransaction` to mean two things: this transaction will run, and any that it replaces will not. Version 0.3.0 tried to keep both with custody, and each fix left a case: [V147](bug-V147-a-replaced-payment-runs.md), [V168](bug-V168-a-replaced-payment-came-back.md), [V175](bug-V175-a-replaced-payment-from-another-gateway.md), [V94](bug-V94-a-nonce-ahead-and-an-unknown-price.md) and [V161](bug-V161-an-empty-txpool-after-a-restart.md). No pool can keep the second promise, since a proposer may have the old transaction and never hear of the new. 7b375c02 is the last release with that design.

**The choice.** The call returns a hash only once a block has the transaction. It watches the account's nonce, and then searches for the Ethereum hash. So it needs nothing of the node's mempool, and holds if a peer wraps the transaction in other bytes. The example lost its list of replaced transactions, its refilling after a start, its reading of tips, and four hooks in the node.

| Option | Why not |
|---|---|
| Wait for the wrapped bytes, by the node's own broadcast | cosmos/evm v0.7 makes no broadcast, and v0.6 refuses a nonce that is ahead although it queues it. |
| Refuse a nonce that is ahead, at once | A wallet's parallel calls arrive in any order. They wait instead, until the call's time is up. |
| Wait, and leave the server as it is | go-ethereum runs a batch's calls in turn, and cosmos/evm does so for a whole websocket. ethers batches by default. A batch of 100 would need 100 blocks, and would never end with its nonces reversed. |
| **Wait, and run the sends of a batch or a socket side by side** | Chosen. It takes a handler of 150 lines before the stock one. |

The pool queues only 64 transactions of an account. So a call offers its transaction again after each block, unless the pool has it queued. At first it did so only if the pool had dropped it. On v0.7, on a machine with ten times more work than cores, two tests then ran out of their 27 s. They passed on two quieter cores, so the cause may have been the load alone. But by reading, the node's mempool can drop a transaction that the pool keeps, and only custody had offered that again.

A call first had the server's own 30 s, less a tenth. A test that restarts the only validator then failed once more on crowded cores, and a handoff may take a minute. So sends now have 75 s, whatever `json-rpc.http-timeout` says.

**Mistakes on the way.** Each call first loaded its block's results, so 450 calls decoded one block 450 times, and a crowded node fell behind and restarted. A call now only searches the index.
The first build gave the server the node's plain client, so hashes still came at once. The handoff's test passed all the same. Three of the new tests failed, one of them with a hash for each of two rivals.

**Costs.** A client that waits for each hash gets one transaction a block. A wallet cannot offer to speed a transaction up, though a second call with that nonce still replaces it, and the loser's call says so. In a stall of over 75 s, calls fail with `may still run`.
ethers waits for receipts anyway. In `TestAnEthereumClientDoesNotNoticeTheHandoff`, on four crowded cores, its slowest transaction took 3.1 s, against 4.0 s in the build above whose hashes did not wait. Those are single runs, and show only that the wait is lost in the noise.
