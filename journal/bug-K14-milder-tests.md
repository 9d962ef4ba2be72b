# K14. Tests had been made milder

A reading of the history found these. Three are restored.

| What was milder | Now | Test |
|---|---|---|
| Strangers' connections were capped, and cut to a twentieth behind a proxy, even with `full_volume` | `full_volume` lifts both. It has not been run behind a proxy, where it needs a high `ulimit -n` | `TestFullVolumeSparesNoConnections` |
| A final proof could be three blocks old | One block again, unless the chain has halted, when those that had the last two may be gone | The specimens, and every rehearsal |
| The twelfth review's wipe kept the `config` folder | A fault test leaves a wiped validator only the five files that an operator would put back, and then needs its vote. It passed its one run. It is on one machine, with no loss of power | `TestAValidatorComesBackFromAFaultThatTakesItsWholeDisk` |

The rest stand. Whether each is as strict as the promises is for someone who did not write it to say.

| What | Why it stands |
|---|---|
| By default an attack has less volume, and floods come in turns | The first volume is `full_volume`, and `strangers-full-volume.toml` is among the fault tests |
| Shed power may grow past the cap (5.2) | 6.3 keeps a shed validator out whatever its source then gives it, so both could not hold |
| There is no quorum for L while too little of the new set is up | The old set [holds L](the-last-block.md) so that it cannot be lost, and promise 4 prefers a stall to a fork. But the promises' page says that an old set with a quorum keeps 4.1 |
| A watcher that slept past its trusting period need not follow | Promise 2 excuses a client left idle for so long |
| A lost machine counts as a `kill` | Its nodes are as dead as killed ones |
| Six benchmarks' load was cut from 90 + 150 s to 45 + 75 s, and `third-dies-180` kills 32.9% and not 33.2% | The published figures are of the shorter runs, and the longer ones were not made again |

**Cost.** None.
