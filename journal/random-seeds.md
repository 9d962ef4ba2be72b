# Fifty random seeds

The aim was seeds 1 to 50 in a row, each with its whole network, some 26 processes, on one 4-core machine. The seeds' scenarios never changed,
and a test now pins them. It took five attempts.

| Commit | Result | Cause | Fix |
|---|---|---|---|
| 63ea7cc | 1 to 14 passed; no more were run | | |
| 49fccee | 15, 17, 21, 23, 24, 25, 26, 28, 41 and 42 failed | Once CPU was short, votes waited behind transactions, and the chain never recovered | [Overload](overload.md), [fitting on one machine](fitting-on-one-machine.md) |
| 4136afa | 26 failed | The gateway cancelled a huge `block_results` whenever it changed nodes, so no client ever saw the block | An answer under way may finish (b1f7c29) |
| | 28 failed, on 3.8 | One packet that expired on the way sank a slow relayer's whole batch, again and again | It leaves out what would expire, by a margin that follows its own delay (b1f7c29) |
| b1f7c29, on slower machines | 28 failed. 7, 26, 37 and 42 had waits over 60 s. Several were not finished. | At 80 payments a second the nodes fell behind before any fault: each spent 3.8 ms of CPU on a payment | The [store](multistore.md), the [pool](pool.md), [execution](execution.md) and the [index](index.md) |
| fdb986d | **All 50 passed**, in 79 to 136 s each. The slowest wait was 34.7 s, in seed 26. | | |
| 315f91e | **All 50 passed** again. The slowest wait was 28.7 s. | | |
| ce61171 | **All 50 passed** once more. The slowest wait was 25.4 s. | | |

After the fourth attempt we thought of counting the seeds on 8-core machines, since the chain was simply too slow for four. That
would have changed the test to suit the result. We made the node cheaper instead, and used machines of the same size.

## Seeds above 50

These also draw routes and cancellations. At afd4e2f, on the same size of machine, 46 of seeds 55 to 102 passed; 51 to 54 had passed at 71362e0. **Two failed.** Both pass at ce61171: see below.
There, **seeds 103 to 152, which had never been run, all passed**, with a slowest wait of 21.8 s.
**At a75ed47, fresh seeds 153 to 202 all passed too**, each on a 4-core machine, with a slowest wait of 26.4 s. In 195 the report lists six panics: joining nodes met evidence older than
the headers that they had yet fetched. CometBFT stops there, and the node restarts itself once its archive can vouch for that evidence.

| Seed | What happened | Cause |
|---|---|---|
| 86 | Check 5.1: the unmodified hub's nodes proved that a balance was absent, and the audit could not verify the proof | ICS-23 cannot verify a neighbour whose value is empty, and the bank's index after the last balance has such values. The audit was wrong, and not the chain. |
| 89 | Checks 4.2 and 4.3: a wait of 62.9 s, after a stall of 18 s in the third handoff | Likely, and not confirmed: its three sets put 40 processes on four cores. The load average was 50, and memory was nearly gone. |

### Seed 89

It failed again when pinned to four threads of a machine with memory to spare, though other work shared them. So CPU is cause enough. Thirteen nodes at 0.18 of a core,
and everything else at about 1.3, filled the cores before the last seven had started. A node's profile was flat, and the idle hub took only 7% of all.
Nodes grew to 0.9 GB each, of which one that we looked at kept 0.23 alive. The rehearsal now lets crowded nodes go down to 0.47 GB, not 0.67.
With that and a [cheaper node](state-race.md), it passed at ce61171 on a 4-core machine of its own, and the slowest wait was 13.4 s. That is one run, and it is still a crowded one.

### Seed 86

Run again unchanged, it passed, which showed nothing: the hub's escrow happened not to be empty at the end. So we asked that seed's hub for the
same key at each of its first 20 heights. ICS-23 refused 13 of the proofs with `leaf op needs value`. In each, the right neighbour was the first entry of the bank's
index. In the other 7 the fee collector, the only account after the escrow, held that block's fees.

Excusing such proofs would have let a node deny any key near an empty value. Instead the audit hashes both neighbours' values itself, and
has ICS-23 check all the rest as before. It accepts all 20. Twelve false absences, doctored into a record beside empty values, each fail check 5.1.

The courier had the same trap. On a hub that has never launched a consumer, opt-ins can follow the missing launch, and they are empty. It would have
reported a bad proof where it should say "not launched". [Who else can meet it](../store/README.md#absence-beside-an-empty-value).
