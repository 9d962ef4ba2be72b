# Where a surge waits

**The problem.** In `surge.toml` no payment should wait 3 s. Two runs on one 32-core machine, each with some other work beside it, missed that:

| Slowest wait, in seconds | Before the plan | While syncing | Across the switch | After it | L to L+1 |
|---|---|---|---|---|---|
| 53741eca | 3.70 | 2.55 | 3.40 | 2.45 | 1.60 |
| 0cf6e4cb | 2.35 | 3.03 | 2.75 | 2.15 | 0.79 |

For the second, we joined each payment's record to the nodes' consensus logs, and took two of Go's execution traces at peaks.

## The slowest payments are on another chain

The 2.35, 3.03 and 2.75 are all transfers sent **from** the first linked chain, a stock node with one thread. Its slow blocks are those with relays of 240 to 470 messages.
It runs each relay three times: as a simulation, in `CheckTx`, and in the block. Such a block takes about 2 s, and the next relay is then larger.
No change to the fast node can mend that. The relayer must ask less of that node.

The slowest on the chain that changes hands waited 2.74 s while the joiners synced, and 2.57 s at L+2.

## Its own slow blocks

At 8,000 a second, a block of 2,500 takes 0.3 s. Execution ends before the votes do. In five seconds, consensus's thread waited 2.9 for messages, 0.7 in system calls, mostly syncs, and 0.5 for the trees' writes.

- **While joiners fetch,** blocks took 0.5 to 1.4 s. Every step that syncs was slow, on all validators at once: up to 300 ms from a whole block to its prevote, against 10. They share one disk with the joiners, which is the likely cause.
- **A block of over about 4,000 payments** took 50 ms more to arrive. CometBFT 0.38 writes each kilobyte by itself, and the lab's wire holds 256 reads in flight, so we take this for a full window.
- **Each commit woke every waiting client,** for 8 s of waiting for a core in those five. They took the pool's lock just when the proposer needs it, and then slept again until the block was vouched for.
- **Once answers take 1.5 s,** the wallets' 4,500 connections to a node are all in use, and a payment waits up to a second more for one.

The errors of wallets that never resend were those of the paused validator, to which they are tied. What was sent again unanswered had been waiting at nodes that left.

## What was changed

| Change | What it addresses, by the profiles and traces |
|---|---|
| A peer's frames are read and written 64 kB at a time, as CometBFT 0.39 does | The window above, and 2.5% of a validator's CPU |
| The archive proves and syncs a block's packets while the results are saved | 6 µs a payment and a sync, which came before the outcome was signed |
| Results are encoded on all cores | 3.6 µs a payment on consensus's thread |
| LevelDB buffers 32 MB of results and 8 of blocks, not 4 and 4 | New journals and a table for each busy block. It costs up to 64 MB of heap. |
| Clients wake when their block is vouched for | The crowd above |

What each of these gains by itself is not measured.

## Wrong guesses

- That serial execution limits a block. Consensus waited for it for 0.17 s of nine at the switch.
- That consensus waits for LevelDB's compaction. The traces show only its syncs and new journals.

## Next

Write the trees while the votes are under way. Keep a relay's gas estimate from one pass to the next. A block is synced three times before it is committed: in the consensus log, beside the sign state, and in the block store.

## On a quiet machine

With those changes, and the relayers', [three runs of d704c010](../docs/figures.md#a-failure-at-peak-traffic) had no wait of 3 s. One run of a7a03f58, on another machine, had 2.76 s.
The slowest 1% waited at most 1.2 s, and L to L+1 took 0.73 to 0.78 s. A payment cost a validator 446 to 485 µs, and the lab 408 to 442. In each run the slowest of all came after the switch, and was not traced.

`default-rate.toml` ran beside `peak-small.toml`, and its standard nodes fell behind from the start. Its three results are in the order of how long the virtual machine waited for its host's cores.
A tenth too little speed made a wait of a minute, so the standard node needs headroom more than it needs quicker rounds.

## At 8612fbce

Three runs, in turn with f060093, without the audit's replay. A million payments each, and none refused, lost or refunded.

| Seconds that the machine's CPUs waited for the host's | Slowest: before the plan, syncing, across the switch, after | p99 across the switch | µs for a validator, and the lab |
|---|---|---|---|
| 3 | 1.89, 1.70, 2.13, 2.48 | 0.98 | 371, 389 |
| 799 | 4.59, 4.03, 4.69, 1.66 | 3.29 | 442, 479 |
| 3 | 2.00, 1.62, 2.13, 2.53 | 0.96 | 358, 369 |

The second failed, since its wallets were up to 0.49 s late. It shows how little slack there is. In the third, a wallet that never resends waited 50.8 s, which is the length of the validator's pause.
