# Twice the load

**The problem.** Offered twice what it can carry for a minute, a node should commit nine tenths of its best rate. **That is missed.** The collapse that the first run showed is gone.

Each row is one run of `lab/bench/payments`, with two validators and the load on the same four cores of a crowded machine, 300,000 accounts and 0.1 GB.
The load keeps to its rate whatever is answered, mixes accounts in its batches, and sends each refusal again after 250 ms. So its own retries take from the nodes' cores.

| Node | Code | Offered a second | Committed | µs each | Refusals |
|---|---|---|---|---|---|
| Fast | Holding | As it takes them | 8,976 | 199 | None |
| Fast | Refusing (9caba9d3) | 16,000 | Not drained when stopped, about 4 minutes in | | 13 million |
| Fast | Holding | 16,000 | 7,527, or 84% | 221 | 717,000 |
| Fast | And fewer wake-ups (a1017826) | 18,000 | 5,359, or 60% | 309 | 1.6 million |
| Standard | a1017826 | As it takes them | 1,303 | 944 | None |
| Standard | a1017826 | 3,000 | 1,104, or 85% | 1,165 | 224,000 |

The fourth row ran half an hour after the first, on a later main, and was a fifth slower than the third before anything was refused. So the machine may explain part of its loss.
An earlier try of it was stopped by its time limit, while it waited for a profile. The load ends with the overload, so **the return to usual waits was not measured.** Each run that finished had committed every payment.

**Refusing.** The pool was bounded at ten seconds of what busy blocks had done, and a newcomer behind a slow line was refused unread. But a refused payment is the predecessor of thousands.
Each of those waited 2 to 8 s for it, was refused, and came back. Refusals took over a third of the node's time, though each was cheap.

**Holding.** To keep a request costs next to nothing. So only a transaction's first coming is refused at once. After that it waits, for room or for its predecessor, as long as the queue moves, up to 45 s.
In the fourth row the rate fell to about 3,000 once waits had passed that, and the refusals began again. Every block also woke all who waited, for 7% of the CPU. Now it wakes only those whose predecessors it had.

**Refusing the wrong end.** A transaction counted as new when it was first looked at. For the rest of a batch, that is when it has reached the front of the queue.
So the node refused those that all others were waiting for, and they came back only after their batch had been answered. Now only a request that has just come is turned away.

One run each, on the same four cores, with 100,000 accounts, offered 17,000 a second for 35 s. Offered only what they take, the nodes commit 8,785.

| Committed a second | While it is offered | Until all is done | Slowest wait |
|---|---|---|---|
| Before, with a profile running | 6,000, or 68% | 6,980, or 79% | 55 s |
| After, on a later main | 6,550, or 75% | 8,000, or 91% | 43 s |

Offered 17,600 a second for a whole minute, the later code committed 89% of its best while that lasted, and 92% until all was done, after 131 s. Its worst five seconds were at 61%, and the slowest wait was 85 s.

**What counts as overload.** A node that is short of cores never fills its pool: the queue is in the requests. So there are two signs, [both in the manual](../node/internal/mempool/README.md#while-the-mempool-is-full).
The length of the line for checks was tried as one, and dropped: it missed batches that wait for each other, and junk can lengthen it for nothing, as in [F20](bug-F20-the-door.md).
The chain's recent rate would not do either, since on a quiet chain it is only what was asked.

**Busy accounts.** In a full pool none could have over 2,000 waiting, which is 200 a second behind a queue of ten. One may now have a quarter of the pool.
A payment that has waited for its predecessor need not win room again.

**Next.** A refusal still reads the account, in case the bytes have run long ago. It could be spared that while the account's line is in the pool. A request could be held as undecoded text, for longer.
