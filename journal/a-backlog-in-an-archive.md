# A backlog in an archive

## The problem

On 16 machines a relayer woke to 10,881 packets and settled 73 a second, where [earlier entries](backlogs.md) have 330. That is [K15](bug-K15-backlog.md) again, with another cause.
Those entries' relayers were beside their nodes, and slept for a minute or two.

Every run below has 1 + 2 fast validators that keep 100 blocks, 50 ms of delay on what each sends, a block every 0.22 s, a varied load, one stock linked chain with one thread, and one skip-only relayer.
They had four cores in all. Times are from the relayer's waking, and are for the packets that were sent before it.

| Scenario | Asleep | Payments a second | New packets a second, meanwhile | Timeouts | Round trip to the chain |
|---|---|---|---|---|---|
| *long* | 460 s, or 2,100 blocks | 400 | 22 | 90 s to 10 min | 50 ms |
| *far* | 110 s, most of it at 4.5 times the load | 300 | 22 | 20 s to 3 min | 100 ms, and 50 to the linked chain |
| *busy* | 110 s | 400 | 88 | 20 s to 3 min | 50 ms |

*long* showed the bug: **175 s, and checks 3.2 and 3.8 failed.** The linked chain's packets had all been received after 21 s, and ours after 162.

## Where the time went

**In finding our chain's packets.** The relayer sought them by height, as suits a stock index. But a fast node prunes its index with its blocks, and one that has state-synced never had them.
The archive then answers only a search that names a sequence. So each walk read the description of every pruned block, 20 to a round trip, found nothing for ten seconds, and failed at its first search by height.
No single search ran meanwhile. Then 200 ran, oldest first, and the next walk began. A packet's deadline is unknown until it is found, so the urgent ones could not go first.
With 500 blocks to read in place of 2,100, and 50 ms to wait for each answer, *busy* took 47 s. It has had no sound run since.

These were not the cause:

| Guess | What showed otherwise |
|---|---|
| The limits for one address on each listener | The run on 16 machines was of 0.4.0, before they were tightened. Our node gives 1,200 proofs a second through them. 0.4.0 was not run here. |
| Code 0 waits for its block | The relayer's broadcasts are `hasty`, and took 100 to 250 ms while the node had CPU. |
| The door, and the share of a block for relaying | Our chain took up to 1,250 messages in a second. |
| The archive's own work | A search takes 0.35 ms of the node, and a proof less. |

## The limit

A packet that is received takes two messages, and one that is refunded takes one, so 10,400 take about 17,500. The linked chain's one thread spent 1.7 to 1.8 ms for each message of either direction, which is **31 s**.

| Its CPU | Share | Whose |
|---|---|---|
| Executing and committing | 23% | Unavoidable |
| Results as JSON | 21% | The lab's observer and wallets |
| Indexing and compacting | 13% | Unavoidable |
| Checking and rechecking | 12% | Unavoidable |
| Collecting garbage | 12% | All of these |
| Simulations, proofs, queries, and reading requests | 13% | The relayer |

So the aim of 25 s cannot be had from one such thread under the lab's observers, whatever a relayer does. What a relayer can do is keep that thread busy, with the most urgent work first.

## What was built

| Change | Why |
|---|---|
| A walk asks once whether the endpoint can search by height, and otherwise seeks every packet by sequence, in the background. So it does for acknowledgements. | This is the fix. It keeps only what fits the state, and ends when most of its searches fail, so a liar gains nothing. It needs no change in any node. |
| Requests at once rise from 32 to 128 while answers take under two round trips | 32 at 100 ms are 320 a second, which is less than the linked chain can take. A busy endpoint still gets 32. |
| A lane's two lists are read together, and so are its three kinds of events. Later pages of commitments are five times as long. | Refunds' searches came before any receipt could be sent. |
| Refunds go before acknowledgements | Somebody's money waits for them. |
| Packets about to expire are left out once a plan is 2.5 s old | In *long*, four of them each sank a whole transaction in its block. |
| The first pass sends 8 transactions, and not 4 | The linked chain is idle then. |
| The next pass is planned once the last has its proofs | Between passes the linked chain stood idle for 3 s. [This was dropped twice before](a-backlog-on-four-cores.md#what-was-not-kept), when cores were the limit. A courier's rescue does not do it, since its vigil must hear each outcome before it looks again. |

All but the last were measured together, and not one by one: a run takes five minutes of all four cores. Each row is one run, of about 10,400 packets.

| Seconds from waking | Steal | The last receipt | Half settled | 90% | All | Most time to spare, of a packet that was refunded | Audit |
|---|---|---|---|---|---|---|---|
| *long*, before | 1% | 162 | 34 | 141 | 175 | 158 | **Failed** |
| *long*, all, with that day's newer nodes | 2.5% | 31 | 36 | 43 | **43.5** | 29 | Passed |
| *long*, all, while a compiler took the same cores | 2% | 56 | 67 | 81 | 82 | 47 | Passed |
| *far*, before | Not kept | Over 119 | | | **Stopped after 127,** with 1,800 left | 123 | Not run |
| *far*, all but the last change | 2% | 35 | 37 | 44 | 45 | 35 | Passed |
| *far*, all | 2% | 25 | 30 | 40 | 42 | 23 | Passed |

So it ends at 1.4 times the limit, with little slack under 45 s. In the last run the linked chain's thread was 95% busy from 17 s to 33, and about half busy before and after. At the start, finding 5,000 packets took 14 s, at 200 to 700 a second, while the other three cores were nearly full.
At the end, the acknowledgements for our chain waited for their proofs, which a busy stock node gives at 100 a second.

## What was weighed

- **JSON-RPC batches** would cut the calls tenfold. But the check of each answer, the pacing and the failover are all for one call, and public endpoints often refuse batches.
- **A search of the archive by range** would do so too. Two-thirds of a search's cost on the node is loading its result, which that would not save, and older nodes would still need the walk by sequence.

## My mistakes

I twice ran two networks on the same four cores to save time. The first change then took 72 and 81 s in *busy*, because the linked chain got a third of a core, and I nearly took that for the change's doing.
Two more, which shared the cores with each other, failed their audits for want of CPU. Those runs are void. In *far* the linked chain has one of the four cores to itself.
At first I also timed our chain's blocks by when the observer recorded them, which for a few is half a minute late. The table goes by their headers' times.

## What relayers and couriers cost the node in the steady state

In a profile of the largest validator on two cores, requests other than wallets' broadcasts took 12% of its CPU. The queries' own handlers took 2%, and searches 1%. The rest was the cost of each call, so the remedy is fewer calls.
With six links, four couriers made 307 calls a second of it and six relayers 112, on a starved machine. Of the couriers', 54 listed channels and 61 asked for the newest header.

- One listing of the channels now serves five passes, for five seconds at most. A failure, a closing or another endpoint's turn ends it. So a new channel is noticed up to 5 s later, and so is a closing at the other end, as if the endpoint lagged.
- A pass takes the header that the same endpoint has given to anybody in the last 200 ms.

| Calls a second to one chain, at 6 packets a second; two runs each | Before | After |
|---|---|---|
| A relayer | 23.4, 23.9 | 20.0, 20.0 |
| A rescuer of six routes, with nothing to rescue | 47.2, 47.3 | 29.4, 28.8 |

The validator's CPU was not measured again. Most of a rescuer's remaining calls list commitments and receipts, which each direction reads for itself. One reading for both would halve them.
