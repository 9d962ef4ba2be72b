# The load client and the audit, at 1,500 payments a second

Every figure is from one run on a 32-thread machine that others were loading (load average 30 to 70), unless it says otherwise.

## Wallets kept a node down

**Problem.** One validator fell behind while it served a joining node, and never recovered: after six minutes it had saved
276,000 of 538,000 payments. The record showed why. In each 30 s a client offered 11,000 payments and made 110,000 to
170,000 attempts, nearly all answered "catching up". Each wallet backed off to one try a second, but behind a backlog there
are tens of thousands of wallets.

| Option | |
|---|---|
| A longer back-off | Adds its length to every wait after a stall, which is the figure that matters |
| Gather many wallets' payments into one request | Cheaper, but no longer what separate users do; and one wallet's gap holds up a batch |
| One try each 50 ms for a node whose last word was no reply, shared by a client's wallets | Built |

A refusal holds nobody back, so none is hidden from the count. Afterwards two validators fell 14,600 payments behind at the
same point and were level again in 10 s. That is no clean comparison: there were two, and the node had changed as well.

A third of a client's time went on scanning each block's results five times, through layers of JSON. It now scans them twice.
Before that change, on separate 4-core machines, a client of 375 a second took 0.32 cores, its gateway 0.2, and the observer 0.23.

## A distant relayer

The busiest of four links carries 38 packets a second, and a relayer makes a request for each proof and each search. On paper
it could not keep up from another site. So one link was given that rate, with 2 s blocks, and its relayer `slow` by 200 ms.
Both builds ran side by side, once.

| Requests at once | A batch of 250 messages took | Drain | Audit |
|---|---|---|---|
| 8 | about 20 s | Not done in 120 s | Failed |
| 32 | about 8 s | 42 s | Passed |

So it is 32. That is still only about 32 messages a second each way, so such a link slowly falls behind. The cost is four times
as many searches at once on a stock node, which searches have swamped before ([overload](overload.md)); that was not measured again.

## The audit

It read one file after another and decoded everything on one thread. Now files are read 16 at a time, in turns that are the
same on every reading. Entries are decoded and hashed on every core, and filed in order. A signature is verified once for
each height, however many commits hold it. A relayer's header is reduced to its hashes as it is read. The checks run side by side.

| Record | Time |
|---|---|
| 276,000 payments, 14,000 packets, 7 validators; an idle 8-core machine, before files were read in turns | 5.7 s |
| The collapse above: 574,000 payments in 2.1 GB, mostly attempts; 8 threads, one file at a time | 54 s |
| The same, 16 files at a time, and no regular expression on each attempt | 26 s, 1.2 GB |

**What remains.** The drain and the last survey each read the whole record again, so a large run ends a few audits' time
after its load. Where the state is at most 1 GB, check 1.9 replays every block on stock IAVL, on one thread, and at this rate
that takes longer than the run did. The scenarios in `bench/scale/` have 2 GB, so they are not replayed.
