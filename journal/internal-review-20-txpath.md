# The twentieth internal review: the path of a transaction

Someone who wrote none of it read [the front end](one-front-end.md), the pool's serial mode and the layer over CometBFT's mempool, and tried to break four promises:
code 0 outlives any one node; any other code is final; the default is safe for any application; a stranger can neither fill a node nor make it lose what it owes.

## What broke

Each has a test in `node/internal/mempool` that failed before its mend. They are tests of the package, with stand-ins for peers, backend and index, and not of real processes.

| What | How | Mend |
|---|---|---|
| A set that stops together lost its code 0s | A stopping node asked one peer, and then two at random in each of four rounds. With 20 peers stopping and one staying, **16 of 20** transactions never reached it. The test on real processes has one of each. | It asks them all |
| A client could keep a stopping node from handing on | Anyone can fill a log for 100 blocks, with payments that it then leaves unfunded. A full log refused even what a stopping peer owed. | Such a request has a kind of its own, and as much room again |
| A stranger could pin 2 MB for each small transaction | The mempool was given a slice of the request, and so kept all of it. Only custody made a copy. By arithmetic, that is 10 GB at the default `size`. | The copy comes first |
| A code for bytes that had run | If the state said that they never could have, the index was not asked. That is wrong after an upgrade that removes a message, and for an expired transaction with a time for its nonce. | The hash is looked up before every code |
| A code for bytes that could run | The front end decodes with the clients' decoder. If `BaseApp` has one that reads more, a full mempool or a low fee became a final code. | The application must have refused them with that very code |
| `ValidateBasic` ran outside the application's lock | The pool takes the lock for it, and the front end then called it again without, for every broadcast | It is called only after a refusal, and in the application's turn |
| Batches of junk kept their place in line | By reading, a wallet then waits for all 100 of each older batch, where it used to wait for one. The test of that had been deleted. The new one checks ranks, not waits. | The rest of a batch goes to the back at each refusal by the application |

## What held

- **By a run, on real processes,** after the mends: the tests of code 0, of codes, of bytes sent again and of failures out of turn.
- **Only by reading:** custody's flags, when the same bytes come from a client and from peers at once; the order of `stopping`, a receipt and the count of what is owed; a failed write or rewrite of the log;
  the order of the locks; and that the pool's own check of a signature covers both things that `IsSigverifyTx` turns off.
- **Not run:** the race detector, since these packages link the SDK and all of that would be built again.

Two small things were left. A refused entry that is not owed can be dropped at the instant at which a peer's request makes it so.
And if a stranger asked first for a transaction, it stays the twin, so the node seeks no new second holder when the configured one goes.

## The deleted tests

| Tests | Verdict |
|---|---|
| Those of the carry file, the record of failures, the polling of servers and the stale log | Rightly gone. Most held that a failure is not revived, which is no longer promised, because no failure that leaves a sequence unused is reported as final. The rest have successors in `codes_test.go` and `txfile_test.go`. |
| Three in `sentagain_internal_test.go`: the rival of an unordered transaction, the bound on searches, and their fairness | **Their mechanisms had not gone.** Restored in `verdict_test.go`. |
| No code 0 once a stop has begun; no code for what is dropped while its client waits | Had no successor. Restored. |
| A long batch holds up a wallet only briefly | Restored for junk. Batches that pay now go first by design, so a wallet waits for every older one. |
| A query does not wait for a crowd of wallets | No successor. It holds by reading: one check and one of the front end's turns wait for the lock at most. |
| The flood of gRPC and REST | Lighter than it was. The restored test of fairness has the old load. |

## The audit's check 6.6

It was wrong to fail `stock-sentries.toml`. A stock sentry gives code 0 from its memory, and no code of ours runs there. The check used to be skipped in any run with a node that was not fast.
Its author's mend excuses a stock node's own answer, and the gateway's where a stock node is behind that. It is stricter than the released check, and is accepted. The scenario was not run again for this review.

## The limits

The proofs in [the design's entry](one-front-end.md#limits) are accepted, but four limits are wider than they were stated.

- A clean stop saves a code 0 only if some configured peer stays. Two holders that list only each other, and both go for good before a block, lose it.
- Not only the signer can void a transaction. So can whoever makes the application refuse it, such as a fee's granter or a rival relayer.
- A code is final for one version's rules. A node whose index lacks the block can give one to bytes that ran before an upgrade, or that ran with a time for a nonce and have expired. An application that ignores deadlines can run what was called expired.
- Any client can fill the logs for 100 blocks, for one fee an account. Broadcasts then wait for their blocks, and what the application refuses is given up after a minute and 100 blocks, not an hour.
