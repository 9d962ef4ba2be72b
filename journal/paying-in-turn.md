# Paying a long list in turn

A list paid each signer by a transfer in each block. With 180 that is 180 balances to hash and 720 events to store and index, on every node, before any transaction.
`BenchmarkABlockOfAList` has the whole application run empty blocks with such a list, on stock IAVL in memory. These are three alternating runs of 100 blocks, on two cores of a busy machine:

| | Events | CPU for a block, with the collector: all sign | A tenth are down | A tenth come late, in turn |
|---|---|---|---|---|
| A transfer each (a342734f) | 739 | 32 to 35 ms | 35 to 36 ms | 32 to 34 ms |
| **Eight in a block** (073f782f) | 55 | 7 to 12 ms | 10 to 14 ms | 12 to 14 ms |

The second row also records earnings and [misses](who-signs.md), which the first does not. By a profile, the payroll is now about 1.3 ms of a block that takes 6.5 ms.
Most of the rest is the keeper reading the plan and the set, the commit, and the collector. The floor is one transfer and one write; eight payments a block are the price of needing no claim.

## The options

- **Claims,** as in x/distribution, need a message, and a hot key for every payee. Lists were promised pay that simply arrives.
- **One stored table of what each is owed** would write some 14 KB in each block.
- **A payday every so many blocks** costs the same on average, but makes one block as slow as all were.
- **Turns.** The pay goes to an account that has no key. One running total says what the set would have earned, and each payee's mark says how much of that it has had or forfeited.
  A signature writes nothing, a miss moves one mark, and eight payees are paid in a block, so each of 180 is paid every 23.

Only turns were built. A set of eight or fewer is paid at once, as before. When the set, a power or a payee changes, everyone is paid, and that block costs what every block did.
What rounding has left over then goes back among the fees.

## Traps

Anyone can pay a fee in a token of their own. A running total of 2^255 would overflow the SDK's integers, which panic, and so halt the chain: amounts above 192 bits are paid at once, and not recorded.
A total in ever more denominations would grow without bound, so it is settled when it has more than 32.
