# The lab's own cost on a validator's machine

**The problem.** On two cores the largest validator's node got 1.2, and [the journal](larkspur-at-its-peaks.md) blamed the kernel, the tunnel and the lab's proxies. Nobody had profiled the lab's part.

**The measurement** is of the conductor on the largest validator's machine, in a varied run of `small-machines.toml` at f34227ae. Its profiles show 7.4% of a core in the first minute, and 6.7% in the next 100 s. `top` showed 11 to 13%, and 13 to 20% for the machines' tunnel, which is not ours.

| Of the conductor's CPU, in the first minute | |
|---|---|
| Looking at the node's threads, 25 times a second | 34% |
| The proxies, of which three quarters is their reads and writes | 27% |
| Go's scheduler, which is mostly wakings for those two and for timers | 25% |
| Copying votes from the node's log; reporting to the first machine | 3%; 2% |

**The guess was wrong:** the proxies were not the largest part. The tracer's sampler was. It looks at one of a host's nodes every 40 ms, so a node with a machine to itself got all the looks, and `procfs` parsed every field of each thread with `Fscan`.

| Change | Gain by itself | Cost |
|---|---|---|
| Read only each thread's state, in three system calls | A look at 30 threads takes 399 / 308 / 263 µs of CPU, from 1,034 / 671 / 718 | 25 lines in place of a library's call |
| Look at any one node at most every 200 ms | A fifth of the looks on such a machine, by arithmetic | The shares in `activity` rest on a fifth of the samples there: 300 a minute |
| Only the first host's fault engine wakes by the clock | 50 fewer wakings a second; not measured | None: no other host acts on it |
| Round long delays up to a tick of 2 ms that all proxies share | **None:** 121 / 118 / 122 µs a message, from 127 / 114 / 125 | A millisecond on each delay. Undone; see "Have the proxies deliver on a shared tick". |

The figures are of `BenchmarkALookAtThirtyThreads` and `BenchmarkAValidatorsPeers`, old and new in turn, on cores that other work shared, with under 1% steal. The second includes both ends' CPU.

So the sampler should fall from 2.5% of a core to about 0.2%, and the conductor by about a third. **That is worked out from the benchmark and the profile, and has not been run on those machines.** It is about 2% of what the node gets, and no gain of the node's.

**What is left** is a read and a write for each message, and the wakings for them: about 4% of a core. Merging messages would need ticks long enough to change the delay. Only delays added by the kernel would remove it, and that needs root. Even all of the conductor is under a sixth of the 0.8 cores that the node does not get.
