# What the fixes cost

Each [bug's entry](README.md#bugs) has what its own fix cost. This is their sum in a run with no faults: cd80966 against c0eb883, alternately and three times each, on one machine of 32 cores that ran nothing else.

```
bin/changeover rehearse lab/scenarios/demo.toml --out OUT --set chain.node=KIND --set load.rate=RATE \
  --set load.cross_chain=0.01 --set load.before=10s --set load.after=15s --set chain.accounts=50000
```

| Nodes, and payments offered a second | Code | Slowest payment from the switch on, in seconds | Saved a second, around the switch |
|---|---|---|---|
| Fast, 1,500 | cd80966 | 1.33, 1.03, 1.09 | 1,482, 1,478, 1,480 |
| | c0eb883 | 1.06, 1.07, 1.05 | 1,473, 1,486, 1,476 |
| Standard, 800 | cd80966 | 15.5, 14.9, 33.8 | 751, 717, 677 |
| | c0eb883 | 13.3, 4.2, 10.0 | 745, 788, 776 |

All twelve passed their audits, with no payment refused or lost. **No cost shows at these rates.** Nor is the standard nodes' gain to be believed: they were near their limit, and the old code's runs happened to wait
longer for the host's processors. The highest rate that either kind can hold was not measured, nor was a wide area, where the hold at L now waits for more receipts.

The same was done again for 6c3ff3e, in which a fast node says yes only with the block:

| Nodes, and payments offered a second | Code | Slowest payment from the switch on, in seconds | Saved a second, around the switch |
|---|---|---|---|
| Fast, 1,500 | cd80966 | 1.09, 1.06, 1.03 | 1,470, 1,483, 1,473 |
| | 6c3ff3e | 1.11, 1.17, 1.05 | 1,474, 1,474, 1,488 |
| Standard, 800 | cd80966 | 46.0, 17.9, 5.2 | 643, 749, 790 |
| | 6c3ff3e | 31.8, 18.2, 28.5 | 730, 771, 719 |

All twelve passed again, with none refused or lost. On both codes the standard nodes' waits followed the host's load, so they show neither a cost nor its absence.

And for 4b8943c:

| Nodes, and payments offered a second | Code | Slowest payment from the switch on, in seconds | Saved a second, around the switch |
|---|---|---|---|
| Fast, 1,500 | cd80966 | 1.06, 1.01, 1.03 | 1,486, 1,486, 1,480 |
| | 4b8943c | 1.04, 1.02, 1.08 | 1,489, 1,475, 1,476 |
| Standard, 800 | cd80966 | 25.0, 7.5, 6.3 | 741, 768, 769 |
| | 4b8943c | 9.9, 17.8, 4.9 | 761, 735, 797 |

All twelve passed, with none refused or lost. The standard nodes' spread is again too wide to show anything, and each of the old code's runs waited longer for the host than any of the new code's.

And for 360a134, the round's last code:

| Nodes, and payments offered a second | Code | Slowest payment from the switch on, in seconds | Saved a second, around the switch |
|---|---|---|---|
| Fast, 1,500 | cd80966 | 1.15, 1.02, 1.03 | 1,479, 1,482, 1,490 |
| | 360a134 | 1.07, 1.11, 1.04 | 1,475, 1,475, 1,490 |
| Standard, 800 | cd80966 | 6.7, 17.6, 10.0 | 789, 763, 772 |
| | 360a134 | 7.6, 12.5, 11.9 | 775, 762, 734 |

All twelve passed, with none refused or lost. No cost shows on fast nodes. Standard ones saved a little less in each of the three pairs, by 0.1% to 5%, and more payments were sent again after a yes: 463 to 906, against 154 to 581.
The ranges overlap, so that may be a cost or chance. It was not traced.

The larger cost is in availability under faults. In one overloaded scenario, [the slowest payment now waits longer](bug-V13-full-mempools.md): 50 to 81 s, against 44 to 53. A node in doubt refuses to speak of the latest state, and a validator that may have lost a lock waits. [The changelog](../CHANGELOG.md#010-with-fixes-f060093) lists those.

## One front end, vouching and leases

f060093 against ea67543a, alternately and three times each, by the command at the top, on one machine of 32 cores that ran nothing else. There were no faults.

| Nodes, and payments offered a second | Code | Slowest from the switch on, in seconds | Median around the switch | A validator's cores |
|---|---|---|---|---|
| Fast, 3,000 | f060093 | 2.18, 1.72, 1.62 | 0.66, 0.65, 0.64 | 1.99, 1.67, 1.73 |
| | ea67543a | 1.33, 1.30, 2.43 | 0.59, 0.60, 0.70 | 1.53, 1.60, 1.79 |
| Standard, 800 | f060093 | 2.03, 2.40, 5.28 | 1.15, 1.15, 1.43 | 1.47, 1.56, 1.76 |
| | ea67543a | Cut off, 2.90, 2.95 | Cut off, 1.27, 1.29 | Cut off, 1.54, 1.56 |

**The ranges overlap, so these runs show neither a cost nor a gain.** Against the two better runs of f060093, a standard node's median is a tenth of a second longer. Every run that has figures passed its audit, with nothing refused or lost.
The time limits were too tight. Every fast run, on both codes, was told to stop at 130 s, and still wrote its report. One standard run reached the limit of the whole benchmark, and wrote none.
A pair of runs took 272 and 283 s on the new code, against 248 to 271 s, and why was not looked into.

`no-refunds.toml` [failed on four cores](internal-review-20-links.md) at ee123978, as it has on so few before ([K5](bug-K5-few-cores.md)). Its refused payments were all refused by a stock counterparty's node, for sequences that were ahead.
