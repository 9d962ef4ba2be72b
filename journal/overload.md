# Overload

*This is of CometBFT's mempool, which [the pool](pool.md) has since replaced.*

## The problem

On slow 4-core machines, 10 of the random seeds from 15 to 50 failed. Once CPU was short for a moment, heights took
30 to 60 s and never recovered. Seed 26 saved 50 payments a second of 80 while syncing; the slowest waited 132 s.

Every run below is `changeover rehearse --random SEED`, pinned to three hardware threads of a 32-thread machine that
others were using too (load average 45 to 130, falling as the work went on). Each was run once. From the third row on,
they include separate savings in the collector, IAVL and snapshots. So the table shows the
direction, and does not measure any one change.

| Seed | With | Result |
|---|---|---|
| 26 | nothing | Four heights in 170 s, with blocks of over 3,000 transactions. Not armed after 3:48; stopped. |
| 26 | 1, 2, 5 | About 5 s a height. Switched at 2:43; slowest 91 s. Stopped in the drain. |
| 25 | and turns of 4 ms | Passed; slowest 55.5 s. On the 4-core machine it had stood at height 48. |
| 26 | and 3, 6 | Slowest before the scenario's kill 4.4 s. Failed 4.1 and 4.3 after it: 60.6 s. |
| 26 | and 4, 7, 8 | Passed; slowest 35.7 s, of which 24.6 s had no block. |
| 17 | all | Passed; slowest 34.8 s, with the quorum killed for 18 s. On the 4-core machine it had been 108.6 s. |

## What was wrong

1. **Votes waited behind transactions.** CometBFT reads a peer's messages one after another, and checks a transaction
   as it reads it. Behind a backlog, the proposal, the votes and the peer's report of its height all came late. Rounds
   failed, and nodes without fresh reports called themselves behind: 14,148 payments took 76,849 attempts, 26,717 of
   them answered "catching up". In that state 37% of the nodes' CPU went on gossip and 11% on executing blocks.
   Then the gossip (since replaced by [the pool](pool.md)) only queued what it read, once for all peers.
2. **Every node checked everything, needed or not.** What a block saves while it is queued is now never checked. A node
   that is behind its peers leaves the queue alone, and so for two blocks does one that is no validator, while blocks
   are overdue. The price is that a sentry passes transactions on later at such times.
3. **The busiest account starved.** Its payments go in one at a time, and each waited for every relayer's query. Ten took
   2 to 6 s on the gateway's primary and mostly under 0.7 s elsewhere; it waited 43 s while the median was 9 s.
   Only four queries may now stand in the line.
4. **The queue's turn was wrong twice.** With 32 transactions a turn, some payments took 34 s to be accepted. With a
   fixed 4 ms, proposers lacked what the others held: a delivery of 250 packets waited four blocks, checked afresh after
   each, and the last 1,800 payments drained at about 50 a second. The turn is now as long as the wait for it.
5. **Relayers carried 100 messages a round trip, acknowledgements first.** With slow blocks that is less than the links
   carry, and what was left out was what has a deadline. Deliveries now go first, and a batch is 250 messages or 450 KB.
6. **Relayers swamped a stock node.** A linked chain stood for about 50 s, writing answers that had been given up on.
   Searches for events are the likely cause. One that times out now ends its lane's searching for the pass.
7. **The sweep offered 2,000 queued transactions to every peer** each two blocks. While blocks are overdue it is eight.
8. **Memory** was mostly garbage: 232 MB of live heap in a node of about 900 MB. A rehearsal now gives its nodes a
   `GOMEMLIMIT`, a share of what the machine has free. It does not bind on the large machine, so it is unmeasured.

## Wrong guesses, and what was not done

- **That blocks need a cap.** Large blocks were the symptom. Rechecking was 3 to 6% of the nodes' CPU because a block
  takes all there is; under a cap, the rest would be rechecked after every block. Not tried.
- **That timeouts grow too slowly.** Unchanged, they failed 2 rounds in 23 heights once votes no longer waited.
- **That gossip was mostly repeated refusals.** Most of its time was signatures and fees of first checks.
- **That heartbeats starve.** No sign of it: they queue with the rest, and the gate armed in every run after the first.

## What remains

- A load above what the machine can execute still grows a backlog and ever larger blocks, up to the mempool's limits.
- A node that restarts checks nothing until it has executed a block.
- A simulation holds the application, and a waiting delivery of packets is verified again after each block.
- A wallet that moves sends all its pending payments again: 5,468 duplicates for 7,735 payments in the passing run.
