# A bounded queue

[One door](one-door.md) has replaced this design.

**The problem.** To survive [twice the load](twice-the-load.md), a node held what was sent again for up to 45 s, and its line for checks had no limit at all.
We wanted every refusal to be prompt and cheap, nine tenths of the best rate meanwhile, and the usual waits within 30 s of the queue's end. The last had never been measured.

## Prompt refusals cannot be had for everyone

A client that sends again at once is refused its whole backlog once for each answer. With B seconds of work waiting, and an answer every T, that is B/T refusals for each payment.
A minute at twice the load leaves B = 60. At the benchmark's 250 ms that is 240 refusals a payment, so each would have to cost both ends under 0.2 µs. To read its bytes costs more.
So either the node holds such a client, or it collapses. What can be chosen is whom it holds.

## What was tried

Each row is one run of `lab/bench/payments`: two validators and the load on the same four cores, 100,000 accounts, Zipf 1.1. The best rate is from a run of half a minute, just before or after.
The machine was crowded, and that alone moved the standard node's best between 1,445 and 2,339. From the second row on, a light load goes on after the peak.

| Code | Node | Best | Offered | Committed meanwhile | Afterwards |
|---|---|---|---|---|---|
| Every call is answered in 8 s (5c7f556e) | Fast | 8,560 | 18,000 | About 4,000, or 47%, until it was stopped | |
| And refusals are rationed (2829360f) | Standard | 2,023 | 3,200 | 1,900, and falling | 600 a second, with idle cores |
| And a batch's rest may wait (9e026cd4) | Standard | 2,307 | 4,614 | 1,954, or 85% | Some still waited 9 s at the end |
| | Fast | 8,840 | 17,680 | 8,355, or 95% | Some waited 25 s, for good |
| And the front is never refused (127651e8) | Standard | 2,339 | 4,678 | 2,001, or 86%; 98% until drained | Usual within 6 s |
| | Fast | About 10,000 | 13,122, which is **not twice** | 9,000 | Usual within 5 s |

In the last row the run for the best rate was disturbed, and gave 6,561. A build ran on idle cores through the peak of the row before.
One more run of a fast node, at 2829360f, failed for the benchmark's own limit of 20,000 open files. It now has 16,000 requests under way at most.

1. **One limit of 8 s,** for room, predecessors and checks. A request has the age of its first transaction, so one hash is remembered for a batch, and a table of half a million is gone.
   Once a batch is turned away behind a queue, its rest is not checked, and its error is worded once. We expected a refusal to cost 10 µs. But refusals took over a third of each node's time, and the load took a whole core.
2. **A ration.** An address gets 1,000 refusals a second. Beyond that the front end offers the transaction again itself, as the client would, but without the bytes. In a profile of a fast node, answering fell from over a quarter of its time to 2%, and the load to a third of a core.
   So a long hold remains, but only for an address that floods. A proxy counts as one address.
3. **A bug in that.** The rest of a held batch had no time left, so the front of the queue was refused at its first wait.
4. **A convoy, which any fixed limit makes.** Requests run out of time in the order in which they came, and each is then away for 250 ms. That gap moves along an account's sequence at the pace at which it was sent, and the front cannot overtake it.
   So a busy account stayed a whole number of limits behind, on an idle node. Only the load after the peak showed it. By the same reasoning the limit of 45 s had it too.
   Now a request that runs out of time stays if others of its age are getting in. `TestABusyAccountThatHasFallenBehindCatchesUp` ends 8.5 s behind without that.

## What is left

- A refusal still reads the account, in case the bytes ran long ago ([V48](bug-V48-saved-and-told-full.md)), and decodes them if that account has never signed. That was 18% of a node in the first row. The ration bounds it.
- The pool's own bound is never under 5,000, which on a chain of very small blocks is over half a minute of work.
- Ages now count in the line for checks too. So that junk cannot use one again and again, a transaction that is ahead of its turn keeps its age only by waiting to the end.

## Measured again

Standard nodes, by the same method, at about 2e14ea0a. Nothing was changed for this. **Nine tenths is not shown:** it was met in one run of three.

| The cores | Best | Offered | Committed in that minute |
|---|---|---|---|
| Builds took up to half | About 2,900 | 5,800 | About 1,700, or 59% |
| Undisturbed | 3,382 | 6,764 | 3,070, or 91% |
| Builds and the host took 7% | 2,862 | 5,724 | 1,970, or 69% |

The last two were stopped soon after the peak. In both, the rate was lowest from 12 to 25 s into it, which was not traced. In the first, serving requests grew from 6% of a node's CPU to 13%, and no other share grew much.

**A request for each payment** seemed to cost a fast node 512 and 472 µs in two runs with about 1,000 refusals, against 232 in one with none. Those two figures cannot be right: at their rates they come to 7.0 and 6.8 cores, and a node had four.

| Smaller states, shared cores | Refusals | µs |
|---|---|---|
| As fast as it takes them, on eight cores: 14,959 a second | None | 201 |
| The same on four: 6,220 | 5 | 257 |
| Offered 15,000 on those four: 5,650 | 6,146 | 290 |
| The load is limited to 12,000 open files: 2,697 | 310,295 | 436 |

The benchmark took a CPU time that it could not read for zero, and so would count a node's whole start. It cannot read one when it is out of files, which would explain the refusals too.
It now bounds its connections, and fails if it cannot read. **That cause is inferred, and was not reproduced:** these runs opened at most 16,552 of 20,000 files.

The last row seems to show a flaw that remains. A client that keeps failing to send leaves gaps, and the wait behind those counts as overload. So the node refused newcomers while it had idle cores.
