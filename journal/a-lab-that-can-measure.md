# A lab that can measure a peak

**Problem.** At f060093 the lab cost 1,290 µs a payment, more than a node. Asked for 6,000 a second on three cores it sent 1,400, and when starved it reported waits that were its own.
The aim was 100 µs. **It was missed: `surge.toml` costs 523.** None of what follows is a gain in the product.

## The floor

A bare TCP round trip between two goroutines cost 57 to 78 µs of CPU on this virtual machine, and a fresh connection 286. Under `surge.toml` one write to a socket takes about 35.
A payment used to pass a gateway and a proxy, which made five writes and five reads of the lab's. With a request for each payment it can afford one of each.
A generator that batches costs 15 to 20 µs, which is where the aim of 100 came from.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| The gateway | It streams the list of nodes in service, and wallets dial those. Their requests end with a node's service, as before. | A leaner proxy would still pay for the sockets. |
| The wire's delays | The client sleeps for them, by a file that the conductor keeps. | The kernel's netem needs root. A cap on bandwidth cannot be shared so, and keeps its proxies. |
| Signing | Before the load, with libsecp256k1, and a few seconds ahead if the run outlasts that. The bytes are the SDK's. | Signing when due. An address costs a multiplication too, which we had overlooked. |
| The busiest account | A request for each payment, up to 4,096 unanswered. | It used to batch whatever fell due in 40 ms, which flattered the node. It still batches for a node that needs order, where nothing else keeps up. |
| Seeing a block | One reader beside the gateway's primary, whose news is delayed once. There were nine readers at 4,000 a second, each with four delays in a row. | Sharing the observer's. That reads whichever node is first, even one that is cut off, and gives a paused one a second or two. The first would shorten waits and the second lengthen them. So a block is read twice. |
| Parsing | sonic, into reused buffers. The survey still uses CometBFT's decoder, and the audit compares the two. | A scanner of our own. |
| The record | Varints for a payment's three entries, written every 20 ms. In profiles of the client it fell from 16 µs to 3. | gob, and a write for each. |
| An overdue payment | It is offered to another node, as before. On a node that takes any order the wallet now goes on sending, and moves only if the next block still leaves payments out. | It used to stop until that answer came, move, and send everything again. |
| Lateness | Each payment carries the time that the client took over it. Over 1,000 that took 250 ms fail the run. | A share, which would fail light runs on a crowded machine. Dialling, and parsing a block, are not counted. |

## The instrument's own effect

f060093's nodes under each lab, alternately: 2 + 2 validators, 50 ms of delay and 600 payments a second, all on 4 cores of a machine with a load average of 90 to 210.
A third pair was stopped unfinished, for want of time. At so low a rate most of the new lab's cost is polling, and does not grow with the load.

| | Old | New | Old | New |
|---|---|---|---|---|
| Median wait before the plan, s | 1.39 | 0.69 | 1.15 | 0.67 |
| Slowest across the switch, s | 8.55 | 4.42 | 13.82 | 2.48 |
| Sent again after a yes | 11,382 | 98 | 12,020 | 110 |
| Wallets, µs | 816 | 326 | 765 | 356 |
| Gateways | 644 | 243 | 590 | 281 |
| Observer | 258 | 78 | 259 | 85 |
| Conductor, with the proxies | 403 | 275 | 354 | 305 |
| A validator | 960 | 1,146 | 1,029 | 1,324 |

So figures from the two labs must not be compared. The waits are about half, and a validator costs a fifth more or above, probably because nothing is batched.

## At 8,000 a second

One run of `surge.toml` on 32 cores, with five processes being profiled, sent and checked 1.1 million payments. The audit took 26 s, with no replay.

| | Wallets | Conductor and proxies | Gateways | Observer | All |
|---|---|---|---|---|---|
| µs a payment | 232 | 157 | 98 | 36 | 523, or 2.6 cores |

A third of the wallets' time is in system calls. The proxies carry the nodes' gossip, which the 1,290 had left out. No payment passes a gateway: their cost is probing, and the requests of relayers and couriers.

That run failed its own check. On four threads the client fell 0.3 s behind whenever a node left and thousands of wallets dialled another, and 2,912 payments were late. It now has up to 16.

## What failed

- Decoding into CometBFT's own event type cost the observer 300 µs, since each attribute decodes itself through protobuf's reflection. A type without that method costs about 25.
- A wallet that had heard nothing for 2 s started again, and gave up its place in the queue for connections. Behind a backlog, payments waited 35 s where the queue was 7 s long. A request under way now counts as contact.
- 512 connections for each 500 payments a second were enough with batches, and held a lone node to about 1,500 a second without. It is now 45% of what the node takes.

## What is left

- A node that answers with the block holds a connection for each payment. In that run of `surge.toml` a tenth of the payments waited for one of the 4,500 that a node is given. The report counts them.
- The proxies wake twice for each segment. One thread with epoll and a timer wheel should cost much less.
- An overdue payment costs a call of `abci_info` through net/http, about a tenth of the client's time when blocks are slow.
