# The fault tests on four cores

**The aim.** Each scenario of `make faults` passes on four cores, or fails by prompt refusals alone. In these runs 22 passed, and both scenarios with strangers collapsed. Those two [were mended later](bug-K16-strangers-on-few-cores.md).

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

`disks`, and `queue-at-the-gate` alone with 22 KB, were also begun, and stopped after 80 s because the machine was needed.

The rest came later, each the only rehearsal on its cores, though builds and a few unit tests ran there too. The first three are of 1b61447b. The others have the turnstile by address as well (843a10c8), and those marked † all of 657ab361.

| Scenario | Result | Slowest, s | Heights that lost a round |
|---|---|---|---|
| `strangers-full-volume` | **Collapsed,** and was stopped: 1,839 seen saved of 7,484 | Over 34 | 3 of 23 under attack |
| `disks` | Passed | 8.0 | 24 of 343 |
| `all-restored` | Passed | 17.1 | 0 of 126 |
| `every-road` | Passed | 3.9 | 1 of 597 |
| `strangers` | **Collapsed,** and was stopped: 4,926 saved of 12,653 | Over 94 | 4 of the last 5 |
| `evidence-twice` | Passed | 9.9 | 7 of 206 |
| `queue-at-the-gate`, with blocks of 22 KB | Passed, with 111 refusals | 42.8 | 0 of 347 |
| `orphans` | Passed. Its fault leaves no quorum for 25 s | 37.6 | 1 of 228 |
| `stale-set` | Passed | 4.5 | 0 of 170 |
| `there-and-back` | Passed | 4.2 | 0 of 1,429 |
| `delegating-to-the-dead` | Passed | 1.4 | 35 of 366 |
| `seeds` | Passed | 8.7 | 2 of 115 |
| `seeds-cut-off` | Passed | 12.5 | 5 of 111 |
| `strangers`, **on eight cores** † | Passed. Under attack blocks were 4.1 times as far apart, where the aim is 1.5 | 19.2 | 2 of 181 |
| `crashes` † | Passed. An earlier start was stopped after 4 s, as its cores were still in use | 15.1 | 3 of 146 |

`TestAFaultThatNeverComesDueFailsTheRun` and the signer's slow test passed too. `make faults` has not been run as a whole, nor `strangers-full-volume` on the sixteen cores that it asks for.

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
With it the mean wait was 38 ms, and **the scenario still collapses.**

That run showed a flaw in the turnstile itself. It served in order of arrival, and 1,380 connections of strangers stood in it, so an honest public client would have waited behind them all at each read.
It now serves the least served address first, as the other budgets do (843a10c8). Only unit tests show that, since the lab's honest clients have private addresses.

## A scenario that had stopped testing

`queue-at-the-gate` passed its audit, and would have failed its test: the gate was never held. Its burst of 400 a second used to outrun blocks of 50 KB, which now come over twice as often. Its blocks now hold 22 KB, which is its former capacity.
The gate stayed shut for 42 s while up to 5,300 payments waited; when the scenario was written, that was 30 s and 4,000. A second reader found the change as strict: the load, seed, limits and test are the same.

On shared cores, both sizes made little more than a block a second once some 4,500 payments waited. That was not profiled. Each block wakes every waiting client, and offers peers again what it passed over, so a block may cost more the longer the queue is.
