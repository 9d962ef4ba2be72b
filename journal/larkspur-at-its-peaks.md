# Larkspur at its peaks

## The questions

One machine holds 260 validators only with almost no load and no state, and no joiner with 30 GB beside a whole network. It cannot answer these.

1. **Is [the collapse on two cores](at-full-size-again.md#two-cores) mended?** That is `small-machines.toml`, on 16 machines. It also tries `late` machines on a real network, on which the second question's budget depends.
2. **Does `larkspur-peak.toml` hold its 10 s** when each of 260 validators has two cores and 30 GB, 100 ms from the others, and a tenth of the new power dies at the switch?

## Why not 1,000 machines

We had 434 core-hours left. Machines are paid for while they start, and adding one to a running network costs four core-minutes.

| Core-hours, estimated | 1,000 machines: 1,274 cores | 290 machines: 760 cores |
|---|---|---|
| The first machine and the old validators' 80, while they start and generate the state: 14 minutes | 39 | 39 |
| Adding the others | 61 | 14 |
| Their start, at a minute for each 100, and two minutes for the programs | 221 | 50 |
| The run, if the sync takes six minutes: 19 minutes | 403 | 241 |
| **All** | **724** | **344** |

So 1,000 do not fit. The 290 have all 2,073 processes, and every validator has its own two cores. The 738 machines of one core would only have spread out the hub, the linked chains and the clients, which here share 30 machines of eight.
