# The fault tests on four cores

**The aim.** Each scenario of `make faults` passes on four cores, or fails by prompt refusals alone. **That is missed:** `strangers-full-volume` collapses.

## Every run

The machine's other cores were busy. To save time, light scenarios shared the same four cores, which is harder than what is asked. Each was run by `changeover rehearse`, and its logs searched for the symptoms that its test wants.
All but the first have the [bounded queue](a-bounded-queue.md), at some stage of it. Most lost rounds are the turns of validators that a scenario has stopped.

TABLE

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

## A scenario that had stopped testing

`queue-at-the-gate` passed its audit, and would have failed its test: the gate was never held. Its burst of 400 a second used to outrun blocks of 50 KB, which now come over twice as often. They are now 22 KB, and all else is unchanged.
