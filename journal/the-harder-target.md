# The harder target, on many machines

## The questions

One machine of 32 cores holds eight validators at 4,000 payments a second with 2 GB of state, or 260 with almost no load. It cannot answer these:

1. **Does the slowest wait stay under 5 s with 30 GB and 20 million accounts?** Fourteen such nodes need 240 GB of disk and about 60 cores. The smallest network that has the scenario's faults is `consortium.toml` at 6 + 8, on 16 machines of 8 cores. Its full size, 20 + 24, needs 47.
2. **Are 2 cores enough?** `small-machines.toml` needs the same disk, on 14 machines of 2 cores and two larger ones.
3. **What do 180 validators cost when they are 100 ms apart?** On one machine `crowd.toml` is short of CPU before any delay is added. It needs about twice the cores, with the proxies.

`larkspur.toml` on 1,000 machines, with validators on 2 cores, would take 1,267 cores. [Starting them](full-size.md#two-cores-are-too-few) costs about 500 core-hours, and a run of 22 minutes 465: nearly all of the 1,000 that we have for everything.
