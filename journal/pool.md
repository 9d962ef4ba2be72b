# The pool

**Problem.** A node cost 3.8 ms of CPU for each transaction, and [collapsed](overload.md) at 80 a second on a shared
machine. Under CometBFT's mempool a transaction comes from every peer, is checked under the one lock that blocks and
queries need too, and is checked again after every block that leaves it out. Three rounds of patches (an intake, a
queue for gossip, a sweep) had each mended one symptom of that.

## Where to check

| Option | Against it |
|---|---|
| `CheckTx`, as before, and replay an account's waiting payments only when it sends another | Waits for every commit, since the check state reads the live trees. Under overload the replay is the recheck again. |
| A branch of the state for each account, kept across blocks | Holds old versions, and a busy account's balance would be stale for good |
| Our own checks of signature and fee | Right for Larkspur, and wrong for any chain with another ante handler |
| **The chain's ante handler, on the last committed version, with the account's sequence written into the branch first** | Fees are added up only since the last block, so an account needs less in hand than stock asks for |

These were weighed and not built. The last makes a payment's check independent of its predecessors. So there is no
recheck, checks run in parallel and wait for no block, and order of arrival stops mattering: the pool files by sequence.
It also ends the refusals after a restart, because the pool sets the height itself.

Relays and heartbeats are not independent: one makes another redundant. They are few, so each class keeps a shared branch
and is checked again after a block, as in stock.

**A wrong first design.** A payment that is ahead of its turn was to wait for the one before, and only then be passed on.
But an account that sends each payment to another node would then get one in for each trip across the network, three a
second. So a verified payment is passed on at once, and a client's is accepted if its account is moving. Refusing it
after passing it on would be worse: the client signs again, and pays twice.

## How much to check

With every node running the whole ante handler, admission cost 335 µs a payment, more than its execution (210 µs).
Skipping the signature would let a peer take a victim's place in line, and saves nothing, since the block needs it. So a
peer's payment always has its signature checked, and the rest only one time in 16 once 200 in a row were good.

On separate machines the part that is now sampled had been 43% of the cost of a peer's payment, or a quarter of a core.
That is from a profile; the two were not run alternately.

## Gossip

The research's prototype announced batches, which suits a few entry nodes. Wallets use every node, so a batch would be
one payment. We announce 8 bytes for each, gathered for 60 ms, and pull each once. CometBFT pays a system call for every
1,024 bytes, so bytes are what count: 96 KB a second of announcements to eight peers, against 4 MB of flood.

**"No accepted payment is lost with the node that took it"** cannot be had from a fast push alone, nor from a journal on a
machine that never returns. So the answer waits until a peer has the payment. Waiting in each call would hold a batch to
one round trip for each payment; the HTTP reply waits once. At first it said yes all the same after a second. A review
showed that a node that was cut off and then killed would so lose what it had accepted, and it now gives an error. The price: a client that sends one at a time, and waits for
each, gets about 40 a second. It can batch, or send several at once, which the pool now allows.

## The cap

[Overload](overload.md) found no use for a cap on blocks while the rest would be rechecked. Now it is free. It is in bytes,
since gas limits are whatever wallets say. After failed rounds it doubles, unless execution is slow too: with a third of the proposers absent, blocks of
6,000 come too seldom to carry 1,500 a second.

## Result

All at 1,500 a second across a switch, with 5% packets, and one run each. None was refused or lost where it passed.

| Validators | Where | With | p99 | Slowest | Median cores |
|---|---|---|---|---|---|
| 7 + 7 | Four cores each | The pool and `quick`, but the `kv` index and stock snapshots | Did not hold: blocks of 2 to 4 s | | |
| 2 + 2 | One busy machine | and [our index](index.md), [parts pulled once](rounds.md) | 2.4 s | 2.8 s | 1.8 |
| 2 + 2 | The same, busier | and the sample | | 5.3 s | |
| 7 + 7 | Four cores each | The index and parts; no snapshots, no sample | 3.5 s | 4.1 s | 1.9 |
| 60 + 60 | Four cores each | The same | 3.0 s | 3.8 s | 1.5 |
| 2 + 2 | One machine, load average 85 | Everything below too | 4.2 s | 4.5 s | 1.6 |

That is about 1 ms of CPU for a transaction, where it had been 3.8. Consensus and all networking were under a tenth of it at 60.

## Overload

2 + 2 validators, on a machine with a load average of 60 to 115, each run stopped after four minutes. One run each, and the
machine's other work differed, so these show a direction. In all, the pool stayed at 90,000, and governance got through.

| Offered | With | Heights | Saved | Longest without a block |
|---|---|---|---|---|
| 6,000 a second | The cap, and a bounded pool | 38 | 201,000 | About 10 s |
| 4,500 | and a full pool refuses without decoding; few clients in line ahead of peers | 39 | 245,000 | 35 s |
| 4,500 | and a few broadcasts at a time; no doubling when execution is what is slow | 71 | 428,000 | About 10 s |

A cap was not enough. Go shares its cores equally among goroutines, so 2,000 clients' requests left the one that executes a
tenth of the node's time: 11,657 transactions took 24 s. Rounds then failed, which doubled the next block. Requests for
broadcasts now take turns on half the cores, from before they are parsed.

So four nodes on this busy machine saturate at about 2,000 a second. A new node cannot catch up with a saturated chain by
executing, so the gate stays shut, or opens and shuts again, until the load falls. The old set carries on.
