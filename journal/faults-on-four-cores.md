# The fault tests on four cores

**The aim.** Each scenario of `make faults` passes on four cores, or fails by prompt refusals alone. **That is missed:** `strangers-full-volume` collapses.

## Every run

The machine's other cores were busy. To save time, light scenarios shared the same four cores, which is harder than what is asked. Each was run by `changeover rehearse`, and its logs searched for the symptoms that its test wants.
All but the first have the [bounded queue](a-bounded-queue.md), at some stage of it. Lost rounds include the turns of validators that a scenario has stopped.

| Scenario | Runs on the cores | Result | Slowest, s | Heights that lost a round |
|---|---|---|---|---|
| `strangers-full-volume`, at 1f619321 | 1 | **Collapsed,** and was stopped: 2,368 saved of 15,191 | Over 154 | Not counted; stalls of over 30 s |
| `neighbours` | 1 | Passed | 1.8 | 1 of 155 |
| `rough-joining` | 2 | Passed | 9.2 | 28 of 409 |
| `cancelled` | 3 | Passed | 13.7 | 3 of 106 |
| `latecomers` | 3 | Passed | 21.5 | 3 of 407 |
| `sleeping-couriers` | 3 | Passed | 5.4 | 1 of 376 |
| `misbehaviour` | 2 | Passed | 8.6 | 3 of 242 |
| `crashes` | 2 | Passed | 33.1 | 4 of 120 |
| `second-thoughts` | 2 | Passed | 4.4 | 39 of 366 |
| `lost-witness` | 3 | Passed | 33.4 | 8 of 154 |
| `old-backups` | 3 | Passed | 3.8 | 2 of 222 |
| `stock-sentries` | 3 | Passed, narrowly | 57.0 | 8 of 138 |
| `queue-at-the-gate` | 2 | **Fell behind,** and was stopped | Over 96 | 2 of 239 |
| The same | 1 | Passed its audit, **but nothing queued** | 1.2 | 1 of 188 |
| The same, with blocks of 22 KB | 2 | **Fell behind,** and was stopped | Over 158 | 2 of 288 |

**Not run to the end:** `disks`, and `queue-at-the-gate` alone with 22 KB, which were stopped after 80 s because the machine was needed.
**Not run:** `strangers`, `all-restored`, `every-road`, `evidence-twice`, `delegating-to-the-dead`, `stale-set`, `orphans`, `seeds`, `seeds-cut-off`, `there-and-back`, and the tests that have no file in `lab/scenarios`.

## Strangers at full volume

The 24 strangers took 1.6 of the four cores themselves, and left each sentry 0.2. The validators were idle, and waited for votes. An execution trace of 8 s showed why:

| | Mean wait of a goroutine for a core |
|---|---|
| A validator | 0.1 ms |
| Its sentry | 60 ms |

Go has no priorities, so each of the several steps by which a sentry passes on a vote waited behind some 200 goroutines. Three fifths of that waiting was by HTTP connections, to the RPC and the port for state.
The budgets for the public bound only the work of a call, and not reading and parsing it.

So public connections now pass one turnstile after each read, and yield before they go on (13c6ec4b). If that took over a millisecond, the turnstile rests as long again.
Peers were left out: on a network with peer exchange, votes come from public addresses that nobody has listed.
**What it gains has not been measured:** neither scenario with strangers has been run since.

## A scenario that had stopped testing

`queue-at-the-gate` passed its audit, and would have failed its test: the gate was never held. Its burst of 400 a second used to outrun blocks of 50 KB, which now come over twice as often. Blocks of 22 KB would give it its former capacity, and do hold the gate.
The file is unchanged, and **its test fails,** until that has been seen to pass.

On shared cores, both sizes made little more than a block a second once some 4,500 payments waited. That was not profiled. Each block wakes every waiting client, and offers peers again what it passed over, so a block may cost more the longer the queue is.
