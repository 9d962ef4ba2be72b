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
