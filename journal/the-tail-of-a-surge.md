# The tail of a surge, and what joiners wait for

**The question.** In [`surge.toml`](headroom.md) the chain's own slowest payment took 1.6 to 3.1 s, where 2 is needed, and nobody had traced why. Joiners took over twice as long as the cap on uploads allows.
[`heights`](../lab/bench/heights/main.go) now prints when each node passed each step of each block.

## One traced run

`changeover rehearse lab/scenarios/surge.toml --replay never` at af1588f9, on 32 quiet cores with no steal and one disk. The audit passed, nothing was refused, and a payment cost 339 µs.
**It is one run, and no older version ran beside it.** Another, at about 4% steal, outlasted the six minutes that we gave it, and left no figures. The lab's [wallets have changed](blocks-come-first.md#the-labs-wallets) since the earlier runs.

| Slowest, s | Before | Syncing | Across the switch | After |
|---|---|---|---|---|
| Of the chain's own | 0.64 | **1.98** | 1.57 | 0.99 |
| Of all | 1.44 | **2.13** | 1.91 | 2.07 |

That meets the needed 2 s and 3 s with no slack, and misses both aims. The slowest while syncing is 3.1 times that before, where 1.5 is needed.

- **Syncing.** All four old validators had block 361 within 67 ms, and precommitted between 1,118 and 1,135 ms. The next block had six times the payments. None had left yet.
  Four processes stood still together, in the step that syncs the prevote, while four joiners wrote to the same disk. So we take it for the disk, but did not time the syncs. If so, it is this machine's, and validators with disks of their own would not see it.
  **We had suspected the validator that leaves,** and [mended that](a-proposer-that-is-behind.md#leaving) first.
- **The switch itself** cost 1.20 s. L took 0.36 s with its receipts, and L+1 was proposed 0.3 s after that: the hung proposer's grace, and one exchange of nil votes.
- **The 1.57 s** came 42 s later. One of the three validators that were left took 745 ms from its precommit to the decision, which the others had after 50. It was the next proposer, and the quorum needed it. Why it stood still was not traced.

With a quarter silent, the quorum needs the validator that is 120 ms away. A block then takes 290 ms and not 230, and the slowest payment of an ordinary block 0.75 to 0.8 s.

## Joiners

| Run | The checkpoint | Replay | What they waited for |
|---|---|---|---|
| That one: 1.07 GB | 34.7 s | 8.7 s | Validators uploaded 1.48 copies, at 46 MB/s of the 60 to 80 that their caps allow. The limit of 17 s had counted 1.1 copies, and no replay. |
| `consortium.toml` at 76aa2890: 17 GB on 8 cores | 181 s, of which 13 for the index | 32 s | Not found. Nearly all fetched a steady 100 MB/s, with half of their cores idle. Validators sent under half of what they may, and by that run's blocks yielding explains 13%. A quorum was ready after 226 s. |
| `small-machines.toml` that day: 2 cores | About 400 s | | Probably their own cores. They kept to 40 MB/s, from six validators and then from four. That misses the five minutes. |

On two cores of a crowded machine, `bench-state join --gb 2 --accounts 300000 --cores 2` spent 14 ms on a megabyte: 38% to unpack, 36% to hash and 10% to write. So 17 GB cost 240 core-seconds before any is passed on, and little of that can go.
The rehearsal's tunnels and proxies come on top. In `consortium.toml` a joiner's whole machine spent 33 ms on a megabyte, two-thirds of it in the kernel.

**Next** we would try a window of 32 requests on large machines, and have neighbours deal a small state's pieces among themselves by node id.

## Loss on the wire

This is arithmetic, which [a run](at-full-size-again.md#tcp) later bore out. With one packet of 1,500 bytes lost in a thousand and round trips of 100 ms, Linux's usual CUBIC carries about 0.6 MB/s on a connection. A block of 1 MB would take 2 s, and a peak's payments alone are 2.5 MB/s.
BBR does not slow down for such loss, and has no slow start after idling. It is the default of the kernel on which we measured, so these runs flatter a host that has CUBIC. A process may choose only what its administrator has allowed, so this is a setting for operators.
