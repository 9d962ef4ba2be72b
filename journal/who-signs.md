# Telling explorers who signs

After a handoff to a list, a team that switched its three old validators off found them `BONDED`, with 0 missed blocks, and got `SigningInfo not found` for each signer.
`/changeover/v1/status` had no names, and said `ready: false` of all four, since heartbeats stop at the swap. Nothing counted a listed validator's misses.

## Counting misses

The floor is no write for a set that signs. The keeper already stored since when each validator had been silent, and removed that at its next vote.

| Option | Writes in a block, with 18 of 180 down | |
|---|---|---|
| x/slashing's own counting, as for a provider | 180, since it moves each validator's index | |
| A counter, raised at each miss | 18 | It cannot say how many fell within the window, by which explorers divide |
| A key for each run of misses | 0 | A validator that is late for every other commit leaves 50,000 keys in a window of 100,000 |
| **A record for each key, written when a silence ends,** with a bit for each of 1,024 heights | 0, and 1 for each that returns | Full pages go into a ring of 512, so nothing is pruned, and a key never takes over 64 KB of bits |

Only the last was built; the others' counts follow from their designs. A query adds the silence that still lasts. So does an export, which has no silences.
No migration is needed: the records have prefixes of their own, and a silence that began before the upgrade is counted whole.

## The usual queries

To write the signers' counts into x/slashing looked simplest, and is wrong. A key can be both bonded and listed, as the guide advises for a validator that stays.
x/slashing keeps a counter in step with a bitmap, and keeps both when a key bonds again. On a return to staking, such a validator would begin with the list's misses, or with a counter that never comes down.

So the state is left alone, and `wiring` answers the two queries first, for clients only. A contract's query in a block still reads the store, so no app hash depends on this.
The list has only the signers, since a frozen record reads as perfect uptime. An old validator that is asked for by its address keeps its record, which has its tombstone.

x/staking's validators are not rewritten. They are bonded, and wallets must be able to delegate to them. [A page](../docs/guides/integrating.md) tells integrators so.

## What is left

An Interchain Security provider sends no names, and pays on its own chain. Under staking, only the commission that has not been withdrawn is shown.
