# What a payment costs, and its floor

**The problem.** A chain near its capacity cannot clear the backlog that a fault leaves. At f060093 a payment cost a fast node about 580 µs on this machine, against a floor of about 65: 45 to 53 for the signature, 6 to 10 for hashing the tree's paths, and under 1 each for parsing and applying.
The aims were 200 µs and 14,000 a second on four cores, and for the standard node 1,000 µs and 2,500. [The figures](../docs/research/figures.md#the-cost-of-a-payment) has the result.

## What each change gained by itself

These were measured on a crowded machine, each by its own benchmark, so they do not add up to the whole.

| Change | µs for a payment, before | After | Aim |
|---|---|---|---|
| [Typed execution](typed-execution.md), with its reads of the tree | 84 to 108 | 18 to 25 | 7 |
| [Admission, gossip and settling](cheap-admission.md) among eight pools, but for the signature | 92 to 119 | 31 to 34 | 25 |
| [Writing trees](store-patches.md) | 44 | 33 | 50 |
| [Checkpoints](store-patches.md) | 49 | 10 | 20 |
| The standard node's [index](one-index.md) | 830 | About 10 | 8 |
| Its ante handler, with [the signature remembered](signatures-once.md) | 294 to 313 | 76 to 95 | |

## What was missed

- **200 µs holds only on two cores.** On four it is 231 to 251. Blocks there were half the size, and more threads wake each other. Those two causes were not separated.
- **14,000 a second was met in two runs of three.** The two slower runs each had about 33,000 refusals, and waits of 9 and 11 s. [A later fix](twice-the-load.md) fits that, and was not measured in this way.
- **The standard node is bound by the application's lock,** with 1.7 of four cores busy. [Work since](under-the-lock.md) gained about a fifth. On stock IAVL it costs about 1,300 µs, before pruning, which starts after the benchmark's last block and was 280 µs by itself.
- **In `surge.toml` a payment costs over 500 µs.** There it comes in a request of its own, blocks are small, and there are seven peers. [That has its own entry](where-a-surge-waits.md).
- **30 GB was not run.** The store alone costs three times as much with 20 million accounts as with 2 million.

## The other contenders

- **f060093's fast node** did not finish one run of three in 250 s. It was refusing payments as "catching up, or cut off", and the cause was not sought.
- **Its standard node** finished none. That was the benchmark's fault, which sent an account's batches side by side, as that node cannot take. `compare.sh` now sends them in order.
- **A stock node of SDK 0.55,** with BlockSTM, committed 561 and 565 a second at 5,017 and 4,957 µs, and did not finish a third run in time. But those runs had IAVL's index off and a small cache, which an internal review found unfair.
  With the SDK's own settings for those, one run on a busy machine did not finish in 330 s. So there is no fair figure for it.

On a busy machine, once each, f060093's standard node then committed 913 a second at 2,225 µs. At a7a03f58 the standard node committed 1,817 at 1,119 µs, and the fast one 12,066 at 301. Whether the machine or the later code made those dearer than the table's was not separated.
