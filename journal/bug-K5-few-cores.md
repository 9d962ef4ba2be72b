# K5. Standard nodes that are short of cores starve senders and relayers (open)

**How it showed.** `no-refunds.toml`, with standard nodes on 5 cores. At cd80966 a payment waited 119 s, and 9,144 of 16,000 packets were refunded, while blocks kept their pace.

**The load is more than the cores can do.** The 40 processes used 4.9 of the 5 cores from the plan on, 3.5 of them in the chain's nine nodes, and saved 165 to 199 of 200 payments a second.
But the shortfall is shared unfairly, in three ways, all in our own queue before the application's lock:

1. Each transaction of a batch goes to the back. The busiest account owes 28 payments a second, and a batch of 100 took it up to 25 s, while others waited a second or two.
2. A query has one turn for each of eight peers' and one for a wallet's, though a relayer needs a proof for each packet. Its broadcasts also wait behind every wallet's.
3. Nobody is ever refused. The couriers' requests time out after 10 s, and a broadcast keeps its place in the queue after its client has gone.

**A fix that was undone.** In 80a8359 a request's transactions went through together, and addresses shared that door by time. Relays had a door of their own. Queries and transactions had half of the application's time each.
A request that had had no turn in 8 s was told to send again, and one whose client had gone was dropped.

| One run each, on 5 cores | 156772d | With that fix |
|---|---|---|
| Slowest payment | 230 s | 54 s |
| The same, had the blocks' payments been dealt out in the order in which they were due | 88 s | 38 s |
| Told to send again | 8 | 2,622 |
| Packets refunded | 13,466 of 19,056 | 7,921 of 16,594 |
| Every link had carried a packet, after L+1 | 49 s | 19 s |
| Checks that failed | 2.8, 2.9, 3.2, 3.8, 4.1, 4.3, 6.9 | 3.8, 4.3, 6.9 |

The handoff came a minute sooner in the second run, so its load was shorter too.

Even so the cores were as full as before, couriers' requests timed out now and then, and 4,049 packets that had time to spare were refunded. One backlog took 92 s to clear.

With that door, [any stranger could have all wallets refused](bug-F20-the-door.md), on a node with cores to spare. That is worse than unfairness on a machine that is too small, and no simple cure was sure.
So the queue was that of 156772d again.

**The present code** lets a batch take up to 51 places in a row, if each is admitted, for [V13](bug-V13-full-mempools.md#the-second-attempt). That eases the first of the three, and leaves the others. In one run of aa0d0f5 on 5 cores, the slowest payment waited 132 s,
where perfect order would have meant 59 s, and 24 accounts waited over 60 s. 10,047 of 16,024 packets were refunded, and 3.2, 3.8, 4.1 and 6.9 failed. No mempool was full, so most of V13's causes play no part: after the switch the nodes saved 160 of 200 payments a second.

In one run of 6d815db, on as many cores, it waited 154 s, 10,178 of 14,922 packets were refunded, and 3.8, 4.1 and 6.9 failed. After the switch the nodes saved 170 of 200 payments a second. None was lost.

**Test.** `TestStandardNodesOnFewCoresStarveNoSenderAndNoRelayer`, in `lab/e2e` under the tag `slow`, is the whole run, and is expected to fail.

**Since [the pool](one-pool.md) became the default,** a batch keeps its place in line, relayers do not wait behind wallets, queries have half of the application's time, and a broadcast whose client has gone leaves the line.
A payment costs as much CPU as before, so the load is still more than five cores can do. The test has not been run since.

[The door](one-door.md) now refuses the excess at once, never refuses a relay, and bounds blocks by their time to run. That answers the third cause. It makes no capacity: wallets that send again still wait for as long as the backlog lasts. **The test has not been run with it,** so the row stays.

At 832b862c the scenario passed its one run on 5 cores, so the mark failed `make links`. Whether the code or a faster machine did that was not found out. On 3 cores that other work shared, payments waited over ten minutes, and the run was stopped. The row and the test stay as they were.

## Beside a fast proposer

[The check of promises](internal-review-30.md#the-repeat) flooded nodes of one core, with a fast node as the old set. A standard joiner took about 7,000 payments, while it fell further and further behind the blocks that it had to execute.
It held those calls for 20 to 60 s, until their clients gave up. The payment that was traced was in no block until it was sent to another node. A proposer sizes a block by its own time to run it, which does not help a slower node.

**Cause.** A standard node took broadcasts however far behind it was, so that a wallet would outlast a brief partition. It did not tell a partition from a lag. By the code, three things then kept a payment:

- It was never checked. A node that lags has a block in its application all the time, and on one core wallets get no turn meanwhile. That wait was bounded only by the minute for an answer. What is unchecked is shown to no peer.
- If it was admitted and committed, its code 0 waited until this node had executed that block.
- If a proposer had dropped it, it was not offered again, since a node that is behind reminded its peers of nothing.

**Fix.** A node *lags* if signatures prove it behind, though it is executing a block or has just committed one. The first version asked for no proof, and so took a partition just after a late block for a lag. It then refuses new broadcasts at once.
If that takes over 8 s, every call that waits is answered `catching up`, on a fast node too. It goes on offering peers what its own clients sent. A node that gets no blocks holds calls as before.

| Also weighed | Why not |
|---|---|
| Answer the waiting calls at once too | Every partition ends in a moment's lag, so no call would outlast one. |
| Answer them only if the node is not gaining | One that gains by a hundredth would hold them for the whole minute. |
| Refuse from 3 s behind, and not from 8 | Its clients would move to the next node at each slow block, and slow that one too. |

`TestAStandardNodeThatCannotKeepUpSendsClientsElsewhereAndPassesOnWhatItTook` has a node take 2.5 s for each block of 1 s. Before the fix it refused nothing until it restarted itself, over a minute later. Now the whole test takes 17 s.
`lag_test.go` in `node/internal/mempool` tests the calls that wait, and that one outlasts a partition.

**What is left of K5** is more load than the cores can do. `overload.toml` with a fast validator and a standard joiner, of one core each and at 19% steal, still failed 4.1: 182 violations, and a slowest wait of 77 s.
Of the slow payments that were traced, none was held by the joiner. They shared the flood's address, and the only validator turned them away for as long as the flood lasted.
That validator also made many blocks of about 100 while a typical payment waited 5.7 s for admission. Why admission gets so little of a lone core was not traced.

The marked test's scenario ran once with all of that day's changes, on five crowded cores at 7% steal. Its slowest payment waited 20 s, where earlier runs on as many had 132 to 230 s. But 333 packets with time to spare were refunded, so 3.8 and 6.9 failed, and the mark stays.

## Payments that fail in their blocks

[One overloaded run](headroom.md#two-cores-and-the-standard-node) had 507 of those, and its record is gone. Its slowest waited 167 s, and its packets had two minutes to live.
The run above had packets of 8 s, and 104 failures. 74 were transfers with ibc-go's `timeout elapsed`, each after a wait of over 13 s. The other 30 were calls of an interchain account, whose ordered channel a timeout had closed. No plain payment failed.
So those failures are what such a wait must come to, and no fault of their own.

## The marks

K5's and K15's marks held for any failure of the audit. They now hold only if the chain changed hands, nothing was lost or rejected, and all the evidence is of lateness.

K5's mark still depended on the machine: on five cores its run passed at 3efb17a6 and 832b862c, and failed at 7b312950. There the slowest payment waited 15 s, but 158 packets with time to spare were refunded.
So a run that passes is now followed by one on four cores, and then three. The mark holds at the first that fails, if only for lateness.

That ladder could never show a mend: below some number of cores every version fails, so the mark always held (U81, found by an internal review). The test is now the first run again, on exactly five cores at 200 a second, and refuses a machine with fewer.
Three or four cores were weighed. On three the run does not end, so it fails for more than lateness, and no fair sharing can help so far beyond capacity. The price is that a quick machine may pass with no mend, and `make links` then asks for the mark to go. CI does not run it: its suites pick the slow tests by name.
