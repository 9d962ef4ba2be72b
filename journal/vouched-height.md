# Serving only what is vouched for

**The problem.** [J32](bug-J32-before-the-next-block.md): votes sign a block and not its outcome, so a node that executed one wrongly answered from it until the next header, and in a stall for good.
Two gates had been built and dropped. Both waited for the next header, which costs every client a block.

**The decision.** One height, the tip's `Vouched`, bounds queries, results, searches and events. A block reaches it by the next header, or sooner by validators' signatures on its app hash and results hash.
They sign as soon as `FinalizeBlock` returns, so the exchange overlaps the commit. J32's proof stands: a node cannot both always answer at its last block and always be right. It now chooses to be right, and answers at the block before.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How much power | Over two-thirds | A third would be quicker, and would pass with more stock validators. It would also cover every stall in which a node is at the tip by validators' calls. But after a botched upgrade each side of a split would serve its own outcome, and the chain keeps only one. |
| Which validators | The block's own | The next set's would do too, but a second tally gains only where the old set dies within milliseconds of its last block. |
| A query of the latest state | Is answered at the vouched height, at once | Holding it until the last block is vouched for costs a whole block for each query behind stock nodes. Among our own it would hold Hermes, which asks one thing at a time, after every commit. |
| `/status` | Names the vouched block | If it named the stored one, clients would ask at that height and be held, or in a stall refused. One exception is needed: tools that swap binaries wait for `/status` to reach an upgrade's block, which is never executed. |
| Which signatures a node keeps | Those on its own outcome | Others could refute it sooner, but the next header does that already, and a validator could then fill tables with outcomes. |
| When a peer is sent them | While it is still executing | Waiting for it to say that it agrees costs a round trip. So they wait unchecked in its inbox. |
| After a restart | A 32-byte note, not synced | A sync for each block would add to the 22 that a validator makes. Without the note, peers send the signatures again. |

Simulations and `CheckTx` stay on the newest state, or wallets would be told an old sequence. For the same reason a code 0 that means "committed" waits for the vouched height.

## What it costs

A node sends a peer at most one message in 10 ms, with all the signatures that the peer lacks, and none once the peer has a quorum.
In a model of 180 validators with ten peers each, which all finish at once, each link carried 5 messages each way, with 77 signatures on average and 82 at most. Votes are up to 360 messages on each link, with as many announcements.
A node checks 121 signatures for such a block, or twice that with remote signers, beside the 360 of the votes.

In one run of the rehearsal with Hermes, with 25 processes on 4 shared cores and no added delay, the old validators' nodes had a block vouched for 10 ms after their own commit at the median, 42 ms at the ninth decile, and 958 ms at worst (210 samples).
Hermes's 8,000 calls of the RPC, other than broadcasts, took 0.8 s in all. No run was made with long round trips, or with 180 validators.

A validator's first signature is its own, which would show a stranger [whose node it is](bug-N3-distances.md). So a stranger is sent a quorum, or after 100 ms whatever there is, for networks in which nobody lists anybody.
That can still be the validator's alone. The order in which CometBFT announces votes gives away about as much.

## What is left

- **Behind stock nodes everything is served a block later than before.** They sign nothing and pass nothing on, so the next header is the first signed word, and J32's proof leaves only that or a wrong answer.
  If the validators are ours and only the node's peers are stock, it could fetch the quorum from its `rpc_servers`. That was not built.
- If a third of the power dies between a block's precommits and its execution, that block is not served until the stall ends. Before, it was.
- Events and logs are under no hash, here as in a header. A node that gets only those wrong is not caught.

## Beside it: the pace after a start

A node capped the chain's pace at its own `timeout_commit` until it had seen 16 blocks. So after each start, a node with the default setting refused for part of every block of a slower chain.
It now reads those 16 from its block store. Only a unit test shows that. A chain that slows down while its nodes run still has them refuse for part of each of the next 15 blocks, since validators who are locked on a block make no calls.
Dating the state by the next block's first-round votes would cover most of that, and was not built.

## Wrong guesses

- `block_results` on a fast node had a cache of its own, which went by the last commit. The gate's hold stood before it, and left only a race, which reading found and no test did.
- A search by hash in a crowd gave an empty result for a block that was committed and not yet vouched for or indexed. An old test caught it.
- The stall test twice failed with `EOF`. The server's idle timeout was blamed, and raised, to no effect. The test's client sent a request exactly 10 s after it had opened spare connections, which is when the server closes those. The change was dropped, and the test asks sooner.
- A query for the next height got past the gate between the application's commit and the tip's. [A review](internal-review-20-safety.md) found and fixed that.
