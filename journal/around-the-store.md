# A payment's CPU, outside the store and the wire

**The problem.** On two cores a varied payment cost 671 µs, and the brief's load did not fit. The whole had to fall to 0.7 of that. This entry is about the half that is neither the store nor the wire.

**This half fell by 7 to 17 µs, which is 2 to 3% of the whole. That is far short of its share.** By the real machine's profile it should be about 4% there, which was not measured. One cost that grew without bound [was mended too](bug-B210-pruning-read-all-that-it-had-deleted.md). No part that is left has over 3%, but for the signature.

## Where it goes

The first column is the largest validator of `small-machines.toml` on real machines, at f34227ae, in its first 160 s of load. It has the relayers, and it is taken to have seen 300,000 payments.
The others are the two validators of a rehearsal on one machine: two cores each, 2 million accounts, 1,500 varied payments a second with a peak of 3,000, two links, and under 1% steal. Each takes half of the wallets.

| µs a payment, by Go's profile | Real | Asked by relayers | Not asked |
|---|---|---|---|
| **Signatures** | **75** | **44** | **44** |
| Answering relayers, couriers, probes and the reader of blocks | 62 | 30 | 7 |
| Admission, without the signature and the reads of the state | 28 | 14 | 15 |
| Decoding and checking what is no payment | 26 | 12 | 14 |
| Executing payments | 24 | 17 | 20 |
| Wallets' calls | 22 | 22 | 22 |
| Executing relays | 18 | 10 | 11 |
| Executing transfers and other messages | 16 | 7 | 7 |
| The index | 13 | 7 | 8 |
| Logging | 11 | 6 | 4 |
| Settling and proposing | 9 | 3 | 4 |
| Results and vouching | 8 | 6 | 6 |
| **These** | **312** | **178** | **162** |
| The whole process | 624 | 427 | 395 |

A payment allocates 45 kB, about half of it here, and no one line of that has over 2.3 kB.

The typed path executes every lone payment, also with a memo, in a second denomination or to a new account. Transfers, amendments and transactions of several messages are a tenth of the load. They have their fee charged by it, and are then given to their handlers. Relays go to BaseApp.
With its relays, their checks and the relayers' queries, an IBC transfer costs the asked validator some 2 ms on the real machine. So 5% of the load is about a sixth of the CPU.

**The limit** for this half is about 50 µs here: 35 for the signature, and 15 for a request's two system calls where a node has all the wallets. With ibc-go's own work for its 5%, it is about 70. We end at 2 to 2.5 times that.

**0.4.0 against f34227ae.** The fixes between them cost nothing that shows. One run of each gave 524 and 451 µs, but the signatures, whose code is the same, were a fifth dearer in the first. As a multiple of those, the two are within 4%. A waiting call's seat costs about 4 µs a request.
A fast node has 8,333 seats, and an address counts as crowded at 5,000. So one node that takes all 3,000 a second from one proxy bears waits of 1.7 s before it stops waiting for predecessors, and 2.8 s before it answers `may still take effect`. Six nodes bear six times that. A node with more needs a higher `max_open_connections`.

## What each change gained

Old and new were the two validators of one network, and then changed places. The old was f34227ae, and the new was that with these changes alone. The load was 1,200 a second with a peak of 2,400, a block took 0.5 s, and the steal was 2 and 5%. Both audits passed.
Each figure is of the change's own functions, in 60 s of profile, and is good to about 1 µs.

| µs a payment | Asked: before, after | Not asked: before, after | Its functions on the real machine, before |
|---|---|---|---|
| ibc-go's lines for each packet are logged at debug level | 6.2, **0.9** | 4.6, **0.6** | 10.5 |
| A waiting delivery is rechecked in full only once it has expired | 5.7, **2.9** | 3.4, **1.4** | 9.7 |
| A block executes the messages that the pool has decoded | 3.1, **1.8** | 4.0, **1.4** | 4.6 |
| A header is encoded once: all that CometBFT's handlers answer, and the shared replies | 9.4, **7.4** | 5.0, 6.5 | 9.2 |
| Polls of a channel are answered once a height: all queries but simulations | 17.2, **11.8** | | 11.0 |
| A broadcast stays postponed until its block is vouched for | Not met with here | | 1.2% of an overloaded node, with the answers' writes |
| The whole process | 530, 489 | 444, 448 | |

**The whole process shows no gain beyond the noise** on the validator that is not asked: two runs differ by more than these changes do. With blocks every 0.2 s, the polls gained nothing that showed, since few come twice at one height.

What they cost:

- The log no longer has those lines, unless `log_level` asks for them.
- A delivery whose channel closes while it waits now fails in its block, as on a stock node.
- Decoded messages keep up to about 10 MB, and polls up to 32 MB.
- To execute what another part has decoded could fork a chain, if that part had changed it. So the messages serve once, only if they still encode to the bytes that were sent, and never if they have other messages inside.

## A transaction that is sent again

These are one validator's whole CPU for each, less what it used without them, by a client on the same machine.

| µs | Before | After |
|---|---|---|
| It has lately run, on a connection that stays open | 28 | 24 |
| The same, on a new connection each time | 108 | 110 |
| It waits in the pool, and the client hangs up | 71 | 73 |
| It ran before the node's last start | 205 | 219 |

So a resend costs little but the kernel's work for its connection. If all the 3.4 million attempts of the worst run had reached six nodes in ten minutes, each would have spent a tenth of a core on them.
The last kind no longer has its signature verified, which was 44 µs in the first profile and is absent from the second. All else was a quarter dearer in that run, so **the gain does not show in the total.** What is left is two decodings and a page of the index.

## Wrong guesses, and what was not built

| Idea | Finding |
|---|---|
| One record for each transaction, with its hash, envelope and signer. A review expected 30 µs. | All the hashing, parsing and looking up of signatures that it would spare is about 4 µs here. What was worth sharing is the SDK's decoding, above. |
| Sampled checks of configured peers' payments. It expected 20. | Beside the signature, that check is 3 µs here and 7 on the real machine. Its reads of the state, 10 more, are of the sender's account and balance. The signature needs the first, and the block would only read the second later. |
| Leaving out the proofs of configured peers' relays | About 4 µs. But a liar's forged delivery would make the true one look redundant for as long as it waited. |
| Tables of multiples for busy accounts' keys, which need no doublings. The 400 busiest sign 62% of the load. | That is about 67 additions of points. One took 0.37 µs in gnark-crypto 0.16 and 0.68 in dcrd, so a signature would take 28 µs at best, where libsecp256k1 takes 35. Arithmetic of our own might reach 14, and gain 4% of the whole, but consensus would then rest on it. |
| Building libsecp256k1 with `-O3`, with BMI2 and ADX, or with its assembly | 53, 43 to 53, and 40 µs against 35, while other work came and went on the machine. None showed a gain. |
| Go's monitor thread, which `perf` showed at 4.6% and Go's profile omits | It wakes whenever an idle node does. On saturated cores it took 1.5 to 4%. As a batch thread it took about half, but only a guess can tell which thread it is. |
| Profile-guided optimisation | Not run again. [It gained nothing before.](profiled-again.md#what-failed-and-what-was-not-built) |

## What stands in the way

- **The signature** is a quarter of this half, and libsecp256k1 is the fastest library that we found.
- **Relayers ask 600 times a second** of one node, for three links and 50 packets a second, at about 200 µs a request. Most of that is the request's own cost, whatever it asks. Fewer requests would gain up to 8% on that node, and so would a node of their own.
- **ibc-go** verifies each proof in a simulation, a check and the block, and an acknowledgement's in each recheck too.
- **The rest is code that runs once in a while, on cold caches.** Nothing in it has more than 2 µs.
