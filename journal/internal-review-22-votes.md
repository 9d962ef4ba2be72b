# The twenty-second internal review: votes, the store and admission

**Question.** Has the node's speed work from 1f619321 to e23b7cda broken a promise? We looked for a vote that counts wrongly or is lost, a state that differs from a stock node's, and an untrue code. We found none of those, and two other bugs.

## What broke

| Bug | Cause | Mend |
|---|---|---|
| A connection that had sent only plain broadcasts for 10 s was refused its first other request, unless that came in one read. A proxy's connections are such. | `net/http` times a connection's first request from the connection's start, and had seen none of the broadcasts. | It always gets the first request (ec5f5342). So a client that connects anew for each payment gains nothing by [the quick way](a-call-of-its-own.md). |
| `Running.Keep` asked peers to keep a transaction of over 2 MB. A peer hangs up on a request of much more than that. | Only broadcasts had the bound. | No request has one (811e7bcd). It waits for a block. |

Each has a test that failed before. **A wrong guess:** we first had the connection renew its own deadline. The test still failed, since `net/http` sets the old one again once it has the request's head.

## What held in a run

| Run | Result |
|---|---|
| The test of `make power`, seeds 564518056 and 564518057, at e23b7cda | Passed. Every wallet had paid again 10 to 17 s after each of the eight cuts. |
| `FuzzABlockThatLosesLeavesNoTrace`, new. Of three blocks two are prepared, and any wins. Checkpoints end meanwhile, all that they free is spoilt, and every readable version is compared with stock IAVL, proofs too. | 120 seeds passed; four are kept. All four fail if a sweep ignores loans. |
| `TestAMixedSetThatNeedsEveryVoteOutlivesEachMembersCrash`, new. Three fast nodes, a standard one and a stock one are five of seven. Each of ours is killed while another is paused. It has next to no load. | Passed four times. The first two took 83 s, since a restarted guard waits 15 s for neighbours that are away. With those unlisted it takes 40 s. |
| `FuzzUnpackingAnAccount`, against the SDK's registry | 53,545 inputs agreed. |
| The tests of `rpc/direct.go` with `-race` | Passed three times. |

## What held only by reading

- **Wrapped keys.** A remembered signature is bound to its key's type, key, text and signature, and only true ones are remembered. Consensus's `LastValidators` is read by the screen and by `lastblock.IsLast`, and neither hashes it. The evidence pool gets the next state's, which is plain.
- **Bundles.** A vote's first copy goes through the hold on a last block. A later one has it offered again until it is counted. A stranger's goes through the screen.
- **Routine calls** are renewed each second, and a node that asks gets every copy. The reserve of pulses and the halved pause change only times. On a chain that makes no empty blocks, an idle spell counts as a stall, so a backlog after it is hurried too.
- **Reconciling** drops only what a held hash or block contradicts, but for the one pruned block that [its entry](another-binarys-rollback.md) names. The first start that keeps results, on a home that has none, looks up every height that it holds. That was not timed.
- **Admission.** A block is never given admission's decoded object, and what is verified beside it only fills a memory of true signatures. A client whose check has begun waits for its verdict. Overload gives errors, and no code.
- **`rpc/direct.go`** has the ordinary limits and shares. It leaves any request with an `Origin` to `net/http`, so CORS is unchanged.

**Not run:** consensus beside running nodes of f060093, which have no mux and so get no bundles; network delay; faults under load; a block that loses its round on real processes.

## Tests that were changed

| Test | Verdict |
|---|---|
| `TestWrongBytesThatPassTheChecksumGiveNoWrongHash` | As strict. It spoils what writes now read. |
| `TestTheCacheGivesWayToUnsavedChanges` | As strict: the same bounds, with twice the keys. |
| `TestAPlainBroadcastGetsWhatNetHTTPWouldGiveWithoutIt` | As strict about answers. It retries only to reach the quick way, which is not promised. Since our mend its connections are opened so too, and nobody else has checked that. |
| `TestWhatComesBackWaitsNoLongerThanAnyOtherAndKeepsItsPlace` | Stricter on the wait, and it still checks the order. |
| `TestOnlyTheFirstOfARequestIsANewcomer`, `TestABatchIsNotSplitByThoseBehindIt` | As strict |
| `TestAPaymentThatHasWaitedOutItsPredecessorInAQueueKeepsItsAge` | As strict about codes. The behaviour is weaker: a payment that once waited while the queue moved may now be told "not kept" after 8 s, and must be sent again. |
