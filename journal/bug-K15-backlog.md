# K15. A great backlog can outlast the drain

**How it showed.** At cd80966, in `make links` with two networks on 14 cores, 618 of `backlog.toml`'s 27,767 packets were settled only after the drain.
At c0eb883 the scenario passed its one run, alone on 7 cores. At 156772d, alone on 5, it left 5,013 of 27,585.
At 6d815db, on 5 cores of a machine whose others were busy, 9,372 of 27,368 were not cleared in time, and of those 2,043 were neither received nor refunded yet.
At 360a134 `make links`'s own test failed too, on 8 cores of that machine, with 4,661 of 27,087. It had passed at 6c3ff3e. Whether later fixes have slowed the relayer, or the machine was slower, was not found out.

**What limits it.** In the run at 156772d we looked for waste and for unfairness, and found neither:

| In the 121 s from waking to the drain's end | |
|---|---|
| The relayer's transactions in blocks | 141, most of them at the limit of 250 messages or 450 KB |
| Of those, failed | 0 |
| Redundant messages | 0 |
| Warnings in the relayer's log | 0 |
| Cores in use | 3.1 of 5. The busiest process was the linked chain's one stock node, at 0.55. |

Both directions moved at about the same pace throughout, with pauses of up to 8 s between passes. That agrees with [what was measured before](backlogs.md#the-limit-is-the-stock-chains-lock):
the stock chain simulates, checks and executes each transaction, and proves the other direction's packets, under one lock, and holds it longer when it must wait for a core.
The lock was not sampled again.

**Fix.** None. Overlapping the passes was tried then, and gained nothing. To leave out the simulation would be faster, but a courier could then neither keep to its budget nor find a bad packet before it pays.
No packet is lost: they are settled late.

The relayer has since learnt to [ask less of the chain](asking-less-of-a-link.md), which was not enough.
[The rehearsal itself then proved to take a fifth of four cores](a-backlog-on-four-cores.md). With that mended the scenario passed its one run there, with no slack.

**Test.** `TestALateRelayerOnFewCoresSettlesAGreatBacklog`, in `lab/e2e` under the tag `slow`, is marked as a known bug. It now has 5 cores, on which the run failed, in place of 7.

At 832b862c the scenario passed its one run on 5 cores, so the mark failed `make links`. On 2 cores that other work shared it failed, but so did its own wallets. One pass does not show a fix, so the row and the test stay.

**The mark and the row are gone,** since [the long checks for 0.4.0](the-long-checks-for-0.4.0.md). Every failure on five cores came before the relayer and the rehearsal were mended. Since then the scenario has passed there at 3efb17a6, 832b862c and 7b312950.
The test is now an ordinary one, with the same cores and limits. The stock chain's lock still bounds the pace, so a larger backlog or slower cores would outlast two minutes.
One run at a5f6d7c8 did, with 2.6 cores of a crowded machine. [K5](bug-K5-few-cores.md)'s row now speaks for that too.

## Again, on 16 machines

**Found by** an internal review. A relayer woke to 10,881 packets and took 148 s over them, and 412 with over a minute to spare were refunded.

**Cause.** The relayer sought packets by height, which a node that has pruned its blocks cannot answer. It spent ten seconds on each such attempt, and then found 200 packets.

**Fix.** It finds that out with one search, and then seeks them all by sequence. [Another entry](a-backlog-in-an-archive.md) has the figures, the smaller changes, and what they cost.

**Tests.** `TestOnePassFindsAWholeBacklogInAnArchive` and `TestABacklogInAnArchiveTakesOneSearchForEachPacketAndFullTransactions` count calls and transactions, and failed before.
`TestABatchsProofsTakeTwoRoundTripsToADistantEndpoint` counts round trips on a clock of its own.
