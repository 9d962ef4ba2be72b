# One state machine for custody

**Custody and receipts were [deleted after 0.3.0](code-0-means-committed.md).** 7b375c02 has them.

**The problem.** Internal tests in January 2027 lost transactions that had code 0, in several ways. An entry of custody had eight flags in memory, and its log had none. Three paths could give up a transaction that might still run.

**The design.** Package `custody` has no lock, clock, disk or network. An entry has one stage, which only rises, and the log has it. The mempool's page of 0.3.0 lists the stages. There are three rules.

| Rule | Bugs |
|---|---|
| A receipt is enough only if its holders can get the transaction into a block | [V55](bug-V55-code-0-below-the-validators-price.md), [V58](bug-V58-lost-with-the-old-set.md) |
| What is promised leaves only at its end, or after an hour of refusals | [V59](bug-V59-dropped-after-a-minute.md), [V60](bug-V60-an-ethereum-payment-dropped-after-8-s.md), [V61](bug-V61-a-nonce-ahead-left-the-disks.md), [V63](bug-V63-two-gaps-in-custody.md) |
| It is handed on in every stage of the node, each transaction by itself | [V53](bug-V53-no-handing-on-before-catching-up.md), [V54](bug-V54-one-refusal-ended-the-request.md), [V64](bug-V64-a-strangers-word-became-owed.md) |

The stage is the last byte of a record's mark, and seeds its checksum. `Owed` has the byte and the seed of 0.2.0, so those logs open unchanged, as all owed. Version 0.2.0 would pass over the other stages' records.

A client's entry is written as owed before its receipt comes, so code 0 still takes one sync. Who the second holder is, and how long the refusals have lasted, are not written. After a restart a holder is sought anew, and the hour begins again.

## The model

`TestNoCodeZeroIsLostInASeededModel` runs four real front ends, with their logs and messages, on a simulated chain and clock. Each of 52 seeds makes 40 moves: payments, cheap ones, emptied accounts, strangers' requests, stalls, crashes, stops and flushes.
It ends with a common stop, a handoff, disks lost one by one, a rise in prices, or a dearer set. It takes about 3 s. The moves are seeded, but the order of goroutines is not.

| Fix taken out | Seeds that lost a code 0, in one run |
|---|---|
| None | 0 |
| V53 | 3 |
| V54 | 13 |
| V55 | 26 |
| V58 | 7 |
| V59 | 22 |
| V60 | 28 |
| V63, the second holder | 4 |
| V55, the waived price | 16 |
| V55, the copies of what is overdue | 7 |

Only the last two were counted with the 16 seeds in which prices rise.

**Its first version passed with every fix taken out.** Its transactions had no sequences, so the front end could not tell their predecessors, and every answer waited for the block. It now requires of each seed a code 0 that came before any block had the transaction.

It has no sequences still, and its prices are a stand-in. Tests of their own cover predecessors and quotes.

## What it costs

`lab/interop/pace.js`, with `--set load.cross_chain=0.03`: three standard validators, blocks of 6 s, and the two builds side by side on four cores. Each pair is one run.

| Build | Serial: payments; median, 90th percentile | CosmJS: payments, median | Hermes, out and in: median |
|---|---|---|---|
| d4857e1e | 300; 6 ms, 10 ms | 56, 6.0 s | 12.1 s, 10.5 s |
| aa3df935 | 300; 6 ms, 10 ms | 55, 6.0 s | 12.1 s, 10.5 s |
| d4857e1e, again | 300; 9 ms, 15 ms | 54, 6.0 s | 12.1 s, 10.6 s |
| be67ec01, which honours a rise in prices | 300; 10 ms, 15 ms | 55, 6.0 s | 12.0 s, 11.5 s |

The last pair had ten inward packets each, and the same 90th percentile for those, 13.4 s. So it costs nothing that this shows, where validators' quotes arrive. Where they do not, clients have [the pace of `"block"`](what-code-0-waits-for.md) until blocks have shown the price. That was not measured, and nor was a fast node's peak.
