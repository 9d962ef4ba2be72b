# Carrying out faults

## Seeing a height in time

`handoff-1blocks` with 50 ms blocks leaves about 100 ms before the new set has signed L+1 and the fault means
something else. So the engine doesn't share the run's 200 ms poll, or go through the public endpoint, which a fault
can delay. It subscribes to every node's headers directly, and the first to report a height wakes it. The expected
L is known blocks ahead and the sets' powers come with each status, so nothing is asked between the event and the
signal, except for `:proposer` and for the hub's set. All the victims of a fault are signalled in parallel.

## Faults that overlap

A list of do and undo actions goes wrong as soon as two faults hold one node: the first undo restarts a node that
the second wants dead. So each process has a set of faults that hold it, its condition is a pure function of that
set, and every change reconciles the two. "A fault on a node that has not started yet" then needs no code of its
own: not yet launched is one more reason to be down.

## `:N%` is subset sum

"As near as possible without going over" isn't what a greedy pick gives: of 40, 30, 20 and 10, asked for 50%, one
that starts with the 30 and the 10 stops at 40. It is solved exactly, by dynamic programming, up to a limit of 65,536,
and beyond that with sums merged to a 65,536th of the limit. A property test compares it with brute force.

## Copying a running node

`rollback` needs the data and sign state of one instant. The node is frozen with SIGSTOP, which makes the copy one
that a crash could have left. Database tables and snapshot chunks are never rewritten, so they are hard-linked and
the pause doesn't grow with the state. That set a trap for `corrupt`, which would have damaged the backup through
the link; it writes new files.

## Unmodified binaries

The hub and the linked chains can't be given hooks.

| Want | Options | Chosen |
|---|---|---|
| skew | libfaketime (Go reads the clock without libc); a remote signer, whose protocol lets it return another timestamp | The signer |
| equivocate | A twin with the same key, which needs ports, peers and a second disk, and conflicts only by luck; a remote signer that signs a rival and submits the pair as evidence | The signer. It can't deliver rival proposals. |
| lie | A proxy on the endpoint's route to the node | That. Nobody state-syncs these chains, so headers are all there is to falsify. |

My first `skew` added its amount to the vote's time. The review showed that this compounds: CometBFT has already raised
that time to just after the block's, so once the skewed hold the median, 30 s of skew became 30 s more with every block.
A negative one would have turned time back. It now does what CometBFT does with a wrong clock, floor included.

The rogue's signer sits inside the signing guard, so that votes which the guard casts late are skewed and doubled too.
