# A payment on the wire

**The problem.** Of about 490 µs that a validator spent on a payment in `surge.toml`, a profile gave 74 to HTTP and waiting clients, 47 to gossip and p2p, 30 to Go's scheduler and 21 to serving blocks.
We wanted a third of that. **We did not get it:** HTTP fell by a quarter to a third, and the rest by a tenth or less.

## How it was measured

Four crowded cores cannot carry `surge.toml`, and runs in turn differed by more than any change did. So two networks of `bench-payments --batch 1 --accounts 100000 --gb 0.05` ran **at once, on the same four cores,** with the same seed.
`perf` sampled both for 20 s, and each sample went to a part by the names in its stack. Unlike Go's profile, that also sees the runtime's monitor thread. The host withheld 0 to 24% of the cores, and other work filled their caches.
So every figure is two or three times a quiet machine's, and only the ratio within a pair means anything. Unless more are given, there was one pair. Two networks of one program differ by about 3%, and their collectors by 10 µs.

## The roofline

A validator of four takes a quarter of the requests. Here one that waits for its block cost 130 to 140 µs.

| For one request | Before | Now | The floor |
|---|---|---|---|
| System calls | A read, a read that finds nothing, a write | The same, at 27 µs | A read and a write |
| Wakings of its goroutine | One for the request, and one for each block until its own | One | None, in an event loop |
| Contexts with a channel or a timer | Three | None, unless it has to wait to get in | None |
| Timers set | Five | One | None |
| Judgements of whether the node is at the tip | One | One in 20 ms | |

A payment's 318 bytes reach a node twice, by gossip and in the block. To encrypt, copy and frame them is 3 to 4 µs, by arithmetic. **What costs is the number of messages:** each wakes a sender, a timer and the sender again, and then the process at the other end.
With three peers, a validator made about 220 writes a second to them, and its connections' senders woke 590 times.

## What each change gained

| Change | Network | Part | µs a payment, before and after |
|---|---|---|---|
| A round wakes only the broadcasts that it has news for. One goroutine writes a block's answers, and contexts are lazy (c264da9a). | 2 validators, 1,500 a second | HTTP | 69 to 51; 64 to 49 |
| Gossip on one beat, of half the interval (b7188e86) | The second of those pairs | Gossip, p2p and scheduler | 57 to 54 |
| The same, of the whole interval, against a quarter | 3 validators, 1,000 a second | The same | 77 to 63 |
| REST reads the usual request and spells code 0 without protobuf's JSON (b9b395f3) | 1 validator, 1,000 a second | HTTP | 268 to 194 |
| A gRPC broadcast is given no stack of 64 kB (the same) | The same | HTTP, and growing stacks | 160 to 164: **only memory** |
| The program's code is in huge pages (668eb5b3) | 2 validators, 1,500 a second | All | 379 to 376; with its tables, 496 to 459 |
| | Ten kinds of query, call by call | The median call | 0.98; 0.92 |

All together, 419817b1 against 668eb5b3, for a lone validator that takes every request. This is the part that depends on the way in:

| By | Before | After |
|---|---|---|
| RPC, on a lasting connection | 140 | 109 |
| RPC, on a new one each time (1574d08f) | 263 | 193 |
| A websocket | 185 | 149 |
| gRPC | 183 | 170 |
| REST | 282 | 188 |

A new goroutine also spends 30 to 40 µs on growing its stack, with a websocket, gRPC or a new connection. What is left of a plain request is flat: the kernel has three tenths, and no function of ours a twentieth.

**What they cost.** A payment reaches the peers about 5 ms later, and a fetch takes 5 ms more each way. The whole interval would save more, but it adds 30 ms to each hop of a large network, so we took half.
A block's answers are written one after another, at 20 µs each. A node may take broadcasts for 20 ms after it has fallen behind, which changes no answer's truth.

## Huge pages, found by a wrong guess

Queries seemed 8% slower than 0.3.0's, in both orders, and evenly in every function, `net/http`'s too. No change had done that. One program lay on ext4, where 30 of its 54 MB of code happened to be mapped in huge pages, and the other in memory, where none was.
A third, fresh from `make build` on ext4, had none either. With both in small pages, the median ratio was 0.95. The node now asks for them itself, by `MADV_COLLAPSE`. That takes 0.1 s, and a few MB of the page cache. The program's tables would take 55 MB more, and gained nothing in queries.
**Compare two programs only from one kind of file system,** and look at `FilePmdMapped`.

With both on ext4, `bench-payments --queries` gave 668eb5b3's 28 kinds of call a median of 0.97 of 0.3.0's time, and 0.99 in the other order.
A search by sequence over REST took 1.28 times as long in the first order, as it had in an earlier run, and 0.99 in the other. We did not find why.

## What 0.3.0 added to 0.2.0

Side by side, with 2% of other messages at 1,200 a second, they cost 493 and 551 µs. **Nothing of it was on the wire:** HTTP, gossip, p2p and the scheduler came to 135 and 128.

| | 0.2.0 | 0.3.0 | Since |
|---|---|---|---|
| The ante handler and decoding, at admission | 6 | 64 | 4c7d9c2e, which checked in full whatever followed another kind of transaction of its account |
| Reading a checkpoint's patches back | 0 | 13 | 27e97ed2 |

Both have since been redesigned.

## Tried, or counted, and not built

- **Compact blocks** would save 2 µs of bytes, and add a round trip whenever a transaction is missing.
- **Sending only towards the next proposers** would move the signature's check into the block's path, on every other validator.
- **Go's monitor thread** takes 20 to 38 ms of each second, which is half of the scheduler's share. It wakes every 20 µs for a while after each system call that it has had to notice, and a signature's check is one.
  With a timer slack of 1 ms on that thread alone, it fell from 21 to 13 µs a payment, and the whole from 357 to 352. To set that needs a privilege, or C code that runs before the runtime and that every chain would link.
- **An event loop for wallets' connections,** polled every few milliseconds, would read and admit in batches, with warm caches. That is the one way that we see to a third. It must take sockets from Go's poller and give them back to `net/http`, and hand on any admission that waits. We estimate 5 to 8 µs a payment among four validators.
- **Writing to a peer at once,** without CometBFT's timer, saves a waking but loses the sharing of a write by messages 4 ms apart. By the counts, that is no gain.
- **Serving blocks** is unchanged: 7 µs for the results, 4 for the block and 2 for the socket, on a node that has a reader.
- A request with `Connection: close`, or by HTTP/1.0, still goes through `net/http`.

## The lab's wallets

They now read a yes without `net/http`'s parser or a JSON decoder, and take no lock after each block (73f0aa28). Those were a tenth of their profile at 1,500 a second.
**Side by side at 500 a second, no gain showed:** 317 and 323 µs before, and 309 and 324 after. At that rate much of their cost is polling. The rest is three tenths system calls, and a tenth each the scheduler, the wallets that dial for each payment, and the searches for overdue payments.
None of that can go without changing what they send. We did not raise their priority: it needs a privilege, so a run's verdict would depend on who ran it.
A report now says in which seconds they were late, and for how much of their time they wanted a core.
