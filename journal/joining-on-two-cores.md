# Joining, serving and coming back, on two cores

**Problem.** Validators with 2 cores and 8 GB must fetch 30 GB of state, or 16 GB as stored, in six minutes. No sync or query may be slower than at f060093.
Unless said otherwise, each figure is of one run on a crowded machine.

## The floors

| | For 16 GB |
|---|---|
| Uploading 1.1 copies, at 20 MB/s from each old validator | 147 s from six, and 220 s from four |
| A joiner's CPU, scaled from 2.1 GB: hashing 34%, unpacking 22%, compressing patched chunks 14%, writing 13% | About 100 s on 2 cores, without the network's cost |
| Replaying five minutes at 2,000 a second, at 39 µs each | 23 s |

With 20 million accounts, replay took 127 µs of CPU a payment, and 37 µs on the clock with six cores.

## The validators' uploads were idle

A joiner with five relays or more had one request open to validators. In the schedule's simulation, with eight joiners 110 ms apart, scaled from 4 GB:

| Requests to validators | 1 | 2 | **3** | 6 |
|---|---|---|---|---|
| Six validators; joiners take 400 MB/s | 272 s | 185 | **171** | 171 |
| Five; joiners take 120 MB/s | 300 s | 218 | **201** | 264 |
| Five; joiners take 70 MB/s | 326 s | 270 | **293** | 339 |
| 20 validators and 24 joiners | 105 s | 107 | **111** | 120 |

Three (00ef48dc) costs the validators 5 to 13% more bytes.

On separate 2-core machines, at a5597305, a quorum was ready after 342 s. The fetch took 290 s, and was no slower once two of six validators had left.
The joiner that we looked at was 85% busy, and half of that was in the kernel. That includes the machines' tunnels and the rehearsal's proxies. So there the joiners were probably the limit.
No validator took over 4.9 GB. That run had none of the changes below.

## Garbage

Each chunk was allocated once by its server, and three times by the joiner. Both now use the same room again.
`bench-payments --validators 1 --cores 2 --gb 4 --rate 1500 --batch 1 --others 0.05`, with `--join` after 72,000 payments and an upload of 100 MB/s:

| | Fetched | Ready after | The joiner's CPU | Its memory |
|---|---|---|---|---|
| f060093 | 2,069 MB | 53.2 s | 57.8 s | 4.0 GB |
| Before | 2,134 MB | 48.3 s | 49.8 s | 3.8 GB |
| After | 2,134 MB | **42.7 s** | **40.1 s** | 3.0 GB |

The median wait was 0.16 to 0.29 s, with or without serving, through four or five checkpoints. But in the last run one payment waited 4.9 s. The joiner stalled then too, so we suspect the shared disk.

**The bytes are still more than at f060093:** 3% here, and [15% if every account's chunk is patched](store-patches.md#joiners). Only the first hop pays, since joiners compress what they pass on.
We did not build sending a base with its patch. It would spare the compressing, but change the protocol, and make every hop longer.

## The scrub

A node scrubs its store after each start. On 2 cores that took 12 to 15% of a validator's CPU, through peaks that it could not carry.
It now takes a twelfth of the cores, in steps of a few milliseconds, and stands aside while the process uses over 60% of them.
It keeps a checkpoint and the log from being pruned, so it stands aside for no longer than it has run. On 2 cores it lasts two to four times as long as before. We did not measure what this does to the waits.

## After a minute's cut

Four fast validators on six cores, at 1,200 a second with peaks of 2,400, and the one that was cut off 170 ms from the rest.
It followed consensus at 18 blocks a second, which just missed closing a third of the gap in 5 s. So it restarted, for a block sync that was no quicker, and was back after 26 and 27 s.
A twelfth now does, if the node was executing for a third of the time. It was back after **19.5 s**, with no restart. That run asked for half of the time, and had exactly half.
In no run did its return set a new slowest wait. We did not try 20 million accounts.

We also found that a node died if it restarted itself under a CPU profile: the profile's timer outlasts `exec`.

## Queries

Separate runs of two releases differed by up to two times either way. `bench-payments --queries --against` asks them in turn, call by call. Medians, as a share of f060093's:

| | Fast, before | Standard, before | Fast, after | Standard, after |
|---|---|---|---|---|
| Account, balance and proof by RPC | 0.83 to 0.87 | 0.76 to 0.83 | 0.80 to 0.91 | 0.80 to 0.85 |
| Account and balance by gRPC and REST | 1.03 to 1.11 | 0.93 to 1.05 | 0.97 to **1.04** | 0.93 to 1.00 |
| Simulate by RPC; by gRPC | 0.93; 1.01 | 0.98; 0.98 | 0.94; 0.99 | 1.01; 1.00 |
| By RPC: `tx`; search by sequence; `commit` | 1.02; 1.20; 1.07 | 1.01; 0.94; 1.03 | **1.09; 1.05; 1.06** | **1.04; 1.05; 1.06** |
| By RPC: a busy sender; `block_search`; `status` | 0.97; 0.39; 0.99 | 0.57; 1.08; 0.97 | 0.96; 0.48; 1.00 | 0.63; 1.02; 0.99 |
| Other searches, transactions and blocks | 0.09 to 0.62 | 0.08 to 0.48 | 0.06 to 0.47 | 0.08 to 0.49 |

The one change was to grow the stack in a single step for every call by gRPC. In one more run, in which only the new node was under a profiler, simulating took 1.19 and 1.13. Simulating by REST is not timed.

**So "none is slower" is not quite met:** three small queries by RPC take 8 to 23 µs longer. Two of them unpack a page of ten transactions for the sake of one.
