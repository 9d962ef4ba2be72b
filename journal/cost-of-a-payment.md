# What a payment costs, and its floor

**The problem.** A chain near its capacity cannot clear the backlog that a fault leaves. At f060093 a payment cost a fast node about 580 µs on this machine, against a floor of about 65: 45 to 53 for the signature, 6 to 10 for hashing the tree's paths, and under 1 each for parsing and applying.
The aims were 200 µs and 14,000 a second on four cores, and for the standard node 1,000 µs and 2,500. [The figures](../docs/figures.md#the-cost-of-a-transaction) has the result.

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

## Against the newest SDK, and at 30 GB

These are of 56412970, three times in turn with the others, on a quiet machine that ran three networks at once. Each validator had four cores. In the first round the host starved f060093 and the stock node of CPU.

| Node | Payments a second | µs | Most memory, GB |
|---|---|---|---|
| Stock SDK 0.55, with BlockSTM, on IAVL | 536 / 536 / 588 | 5,392 / 5,373 / 4,942 | 20.8 |
| f060093, standard | 494 / 999 / 1,072 | 3,200 / 1,831 / 1,733 | 2.3 |
| f060093, fast | 4,125 / 6,608 / 6,269 | 780 / 537 / 539 | |
| Standard, on IAVL | 892 / 940 / 946 | 1,869 / 1,829 / 1,804 | 13.6 |
| Standard, on the chunked store | 2,013 / 2,353 / 2,317 | 963 / 839 / 851 | 3.4 |
| Fast | 15,787 / 17,772 / 17,316 | 236 / 212 / 218 | 5.3 |
| Fast, one validator | 15,307 / 17,991 / 16,397 | 224 / 188 / 208 | 5.2 |
| The same, with 30 GB and 20 million accounts | 9,072 / 9,950 / 10,021 | 408 / 373 / 370 | 5.3 |
| That, at f060093 | unfinished / 2,879 / 3,403 | unfinished / 1,109 / 948 | |

The fast node is 29 times the stock one or more, and the standard node about four times. **On IAVL it is only 1.6 to 1.8 times, where we wanted two.** The stock node was sent 30,000 payments just after it had built its state, and was not
tried without BlockSTM at this size. On a small state it had carried 1,074 a second, so its figure here may flatter us. At 30 GB a payment cost 1.8 to 2.0 times as much as at 1 GB, where we wanted 1.5.

At b09710fa, after [the store's amendments](store-amendments.md) and the rest, [that ratio is 1.1 to 1.2](../docs/figures.md#the-cost-of-a-transaction), in runs that may hold no checkpoint. With checkpoints, at 20 million accounts and 4.5 GB, it was 1.46.
With a request for each payment, two runs of three cost twice what the third did, and only those two had refusals. We have not traced that.
