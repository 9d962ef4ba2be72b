# K14. Tests had been made milder (open)

A reading of the history found these. Three are restored.

| What was milder | Now | Test |
|---|---|---|
| Strangers' connections were capped, and cut to a twentieth behind a proxy, even with `full_volume` | `full_volume` lifts both. It has not been run behind a proxy, where it needs a high `ulimit -n` | `TestFullVolumeSparesNoConnections` |
| A final proof could be three blocks old | One block again, unless the chain has halted, when those that had the last two may be gone | The specimens, and every rehearsal |
| The twelfth review's wipe kept the `config` folder | A fault test leaves a wiped validator only the five files that an operator would put back, and then needs its vote. It passed its one run. It is on one machine, with no loss of power | `TestAValidatorComesBackFromAFaultThatTakesItsWholeDisk` |

The rest were judged in [an internal review](internal-review-14.md), against the promises' page. Four are as strict, and two are not.

| What | As strict? | Why |
|---|---|---|
| By default an attack has less volume, and floods come in turns | Yes, as a pair | The default alone is milder. But `strangers-full-volume.toml` differs from `strangers.toml` only by `full_volume`, and is among the fault tests. The review did not run it |
| Shed power may grow past the cap (5.2) | Yes | The cap is still held whenever someone is shed. 6.3 keeps a shed validator out whatever its source then gives it, so the older check failed what a promise requires |
| A watcher that slept past its trusting period need not follow | Yes | Promise 2 excuses it in those words. Its first failure must come after its trust ran out, and the excuse is listed |
| A lost machine counts as a `kill` | Yes | It excuses only live checks, which need a connected quorum, and only as far as a `kill` would. The report lists it |
| There is no quorum for L while less than a third of the new set is up | **No,** by one block | See below |
| Six benchmarks' load was cut from 90 + 150 s to 45 + 75 s, and `third-dies-180` kills 32.9% and not 33.2% | **No** | No promise names a length or a share, but the shorter runs are milder, and were the only ones made. They need many machines |

To make the longer runs, add `--set load.before=90s --set load.after=150s`, and for `third-dies-180` a second fault, which kills `new:rank:179..180` at `handoff`.

**Still open: the wait at L.** The promises say that an old set with a quorum keeps 4.1, and L is its block. But it [holds L](the-last-block.md) until a third of the new set has it, and the audit excuses that wait.
The excuse starts only once the swap is committed, and only while the new set has no quorum, so the chain would stall at L+1 anyway: what it adds is the wait of the payments in L.
It was widened from "none of the new set" to "less than a third" with [K6](bug-K6-one-new-validator.md). That is the node's own threshold exactly, and adds no more than that one block.
`TestAnOldSetWithAQuorumHasNoExcuseAtItsLastBlock` is expected to fail, and no node can be made to earn the stricter audit:

1. In that test every new validator is down for 75 s from L−1, which is after the last block that could have called the swap off. To keep 4.1 an old node must report L saved within 60 s, when no new validator has it.
2. Old validators may go for good as they commit L. Until they do, a run in which they will is the same to every node as one in which they will not, so they report L saved in both.
3. In the first, the new set comes back with L−1 and nobody has L's quorum. A saved payment is gone, against promise 1, though no new validator lost a byte. [A rehearsal showed just that](the-last-block.md).

So one of the two must give, and the promises say that promise 1 overrides the bound. An empty L would not help: the same payments would wait as long, for L+1.

**Cost.** None.
