# Waiting in line, and joiners that gossip at leisure

**Problem.** [At one site](across-continents.md#the-other-aims) the chain committed 3,200 payments a second, and 2,100 once its mempools were full and clients were being refused and
sending again. In `peak.toml` the slowest payments came when the old validators had twice their usual peers.

**Every rate and wait below is from one 32-core machine that other work kept at a load average of 30 to 180.** Each node had `GOMAXPROCS=4`. The same build gave a slowest payment of 33 s in
one run and 4 s in the next, so only the shares of a profile, and the counts of refusals, say much. No run is left out.

## A full mempool

| Option | Verdict |
|---|---|
| Refuse at once, without decoding, as before | A client that is refused comes straight back, with its whole batch. |
| Drop what waits, to make room | Not built: a yes would mean nothing. |
| **Keep the client waiting, unread, for up to 5 s** | Built. A call that waits costs nothing, and holds a connection, so the client slows down. One at a time leaves the line, or each block would set them all running. |

Clients also wait from half full, while listed peers hold much that has yet to be taken in. Otherwise each node fills the same room with different payments. What a peer sends to a full mempool is now refused unread too.

**The line had two flaws.** A payment could pass its predecessor, which was still in line, and be told `account sequence mismatch`, which wallets take as final. That was 15,440 of the 15,985 refusals in
the second run below. Now the wait for a predecessor counts from when a client leaves the line, and no payment's sequence is called too high while the mempool is half full. And a bulky transaction, which has less room, could
stand at the head of the line for 5 s, so those do not join it. We did not make the line strictly first come, first served: each payment of a batch would then go to its back.

[`overload.toml`](../lab/bench/scale/overload.toml) offers three validators 7,000 payments a second for about 75 s. These are the figures when the load ended.

| Run | Code | Committed a second | Payments refused | Audit |
|---|---|---|---|---|
| 1 | Before | 3,600 for a minute, and then 750 while a node got 0.6 cores | 201,234, in twice the time | Stopped |
| 2 | The line, and the savings below | 4,300 | 6,029 | **Failed 4.1**: the backlog's slowest waited 70.6 s. Every other check passed. |
| 3 | And the first flaw mended, with quicker execution and a quicker store | 5,000 | 1 | Stopped |
| 4 | Before | 4,200 | 49,317 | Stopped |
| 5 | As 3, with the second flaw mended | 4,700 | 0 | Stopped |
| 6 | As 5, with mempools of 30,000 | 6,300 | 3,889 | Passed; the slowest waited 23.6 s |
| 7 | As 6, offered 10,000 | 4,300 | 22 | Stopped |

**This does not show that overload never lowers the rate.** Run 7 committed less than run 6, on a busier machine and with more load clients on it. Run 4 did not slow down when its refusals began. That needs a machine for each validator.
Run 6's refusals were all sequence mismatches. We think that a block took so small a mempool below half while predecessors were still on their way, and have not checked.

## Less work for each payment

| Change | What it saved |
|---|---|
| `/abci_query`, `/tx` and `/tx_search` are parsed once, and their answers are spelt without reflection | In `BenchmarkLookups`, a proof went from 191 µs to 63, a large simulation's request from 29 ms to 9, and a large `/tx` from 44 ms to 10 |
| The last block's results come from memory, and a long answer is compressed once for all who ask | Not measured alone |
| A proposal no longer reads each account's sequence from the state | One from 90,000 waiting payments takes 10 ms. After each block the mempool reads only the signers of transactions that it never held. |
| A client that is ahead of its turn is woken, and does not look every 10 ms | 3.2% of an overloaded node's CPU |

If a module moves a sequence by itself, one payment now fails in a block before the mempool finds out. A chain that rejects such a block would have stalled, so the vetting of the next proposal looks sequences up.
A longer sleep for those who had waited longer was the simpler cure for the polling, but the delays of a busy account's batches would add up.

## Joiners

A joiner at the tip needs every transaction, but none at once, and nobody waits for its receipts until its set is armed. So it sets a flag on its messages, and both ends of its connections then gather news for 320 ms instead of 40.
Anyone may set the flag, and slows only its own news. To keep joiners off the mempool altogether would have them fetch and check a whole backlog just when the switch begins.

In [`joiners.toml`](../lab/bench/scale/joiners.toml) each old validator has eight joiners for peers, at 1,000 payments a second. Gossip is the mempool's sending and receiving, with all of the connections' own work.

| Code | Load average | Gossip's share of an old validator's CPU | Its cores | Slowest payment | Audit |
|---|---|---|---|---|---|
| Before | 66 to 146 | Starved | 0.5 | 33.4 s | Passed |
| The flag | 157 to 184 | 10.6% | 0.63 | 4.9 s | Passed |
| Before | About 110 | 17.6% | 0.72 | 4.0 s | Passed |
| No flag, but a peer's sender is woken once an interval, and not for each transaction | 70 to 92 | 16.3% | 0.70 | 1.3 s | Stopped |
| The flag, and that | 75 to 81 | 13.6% | 0.65 | 1.1 s | Stopped |
| The same, with a tenth of the wallets fixed to nodes, joiners among them | 36 to 39 | 19.5% | 0.68 | 1.1 s | Passed |

The share falls as the machine gets busier, so only the fourth and fifth rows compare: **the flag saves about three points, which is less than we had guessed.** A joiner that has clients saves nothing, and nor does one behind a sentry.
Serving the archive and the state did not reach 1% of these profiles, but the state was only 50 MB. `peak.toml` has not been run with this.

## What is left

- A relayer's simulation holds back a commit for as long as it runs, because the SDK simulates on the state that blocks are written to. Simulations were 3 to 5% of an overloaded node's CPU.
- `/tx` for a block that has left memory still reads all of that block's results, which was 1%.
- A broadcast's JSON, both ways, is about 6%.
