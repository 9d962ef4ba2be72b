# Building a rehearsal's network

The problem: a rehearsal must bring up three kinds of chain, link them, and change one's hands inside three
minutes, at any block time from tens of milliseconds up, and leave nothing behind. Figures are from a 32-core machine
that other rehearsals were using too; the load average is given where it matters.

## One layout, derived and never agreed

Names, keys, ports, peers and the deal of links are a pure function of the scenario and the list of hosts
(`rehearsal/layout`). Many machines can later each compute their share with no word between them. Each dialler has a
proxy port for each address that it dials, so the proxy knows both ends' names without reading the traffic.

Ports could not come from the kernel (`:0`): a killed node must find its ports again, and an outgoing connection
could take one meanwhile. They are leased in blocks below the ephemeral range. The lock on a block is a listening
socket, not a file, so it cannot go stale.

## Genesis

The hub's application does not compile against our SDK, so its default genesis can't be had in process. Options:

- The usual CLI calls: a key, an account and a gentx for each validator. One call takes 0.2 s, so 180 validators
  would be minutes. Not tried beyond that one figure.
- Writing each module's section by hand. It would silently go out of date.
- **One `init` for each binary (0.2 s), then edits by path**, where a path that doesn't exist is an error. Chosen.

Validators go straight into the staking section, as unbonded, so that the module bonds them and runs the hooks that
slashing needs. That also allows what a gentx does not: a delegator at genesis.

## One holder

The first idea was for each validator to vote. That needs a voting period long enough for every vote to land on a
busy machine, some seconds, and then `cancel` at `handoff-3blocks` can never be in time: there are two blocks to do it in.
So one account holds 99% of the stake, proposes and votes in one transaction, and the voting period is a quarter of a
block. It is the real governance module throughout. The same account makes the hub's churn atomic. Churn unbonds and
bonds, since redelegated stake may not move again for three weeks.

## Leaving nothing behind

`Pdeathsig` is Linux's alone, is tied to the thread that forked, and misses grandchildren. Instead every process joins
one group, led by a shell that reads a pipe from the rehearsal and then kills the group. The shell must ignore SIGHUP: the
kernel sends that to an orphaned group with a paused member. A test kills a supervisor that has a paused child and a grandchild.

## Pace

The gossip and flush timers scale with the block time, and the commit pause is what is left of it.

| Aimed at | Seen | Load average |
|---|---|---|
| 1 s | 1.03 s (median) | 150 |
| 100 ms | 0.11 s before, 0.12 s after (medians) | 165 |
| 50 ms | 58 ms with 4 nodes, up to 90 ms with 9 (means over 5 s) | 31 |

A wrong guess: `timeout_propose` at one and a half block times, to make absent proposers cheap. With 500 ms blocks at
200 tx/s on the busy machine, committing a block took over a second, the proposer lost its round, the next block was larger,
and it fed on itself. It is now four block times, between 0.5 s and 2 s.

## Snapshots and pruning

At 50 ms, `keep_blocks = 100` is five seconds of history, and importing 20 MB took 4.2 s by itself (load average 150). A
joiner would lose the blocks after its snapshot before it could use them. The SDK keeps every block since its oldest
snapshot, so spacing snapshots by time gives the slack, and the audit's check on pruning allows for just that much.

The first spacing was 10 s. A profile of a demo node showed 4.6 s of 9.65 s of CPU in exporting and compressing
snapshots. At 20 s, the median validator went from 0.52 to 0.39 cores.

## The last packets

Relayers update a client only when they have something to prove, so a quiet link, or the hub's with no churn, would end
with an old client and nothing wrong. One could make couriers refresh clients on a timer, but then the check would be testing
the timer. The run sends one ordinary transfer each way on every link when the load ends.

## The first whole run

`demo.toml`, load average 150: links open at 26 s, the plan at 47 s, L+1 at 78 s, the verdict at 129 s. Each step
of a handshake takes a block on one chain and a header after it, so the 14 s of opening links does not grow with their number:
forty took 16 s.

## Room

The check for memory first guessed six times the state for each node that starts from genesis. One node with 300 MB peaked at
3.8 GB, since stock IAVL builds the whole first version in memory, so it is now eleven times. By that figure `state-race.toml` needs
about 135 GB, and is refused on anything smaller, until the state has a store of its own.

The same run found that the set-up gave up at its first error. Committing that genesis took 25 s, so block 2 was already old, and the
node rightly said that it was catching up.

## Settings that name only what differs

Nodes' files hold only the keys that the rehearsal sets, which makes them easy to read. The trap: the SDK reads
`iavl-cache-size` straight from the file, with no default behind it, so every node ran with no IAVL cache until `rough.toml` showed it. The
figures above were taken without the cache.

## A handoff that no header shows

With every validator shared and the same powers on both sides, the set's hash never changes. The chain switched, and the audit, which
found L from headers alone, said that it had not. It now also considers the block that the chain announces, and still requires its
next set to be the hub's.
