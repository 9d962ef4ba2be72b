# Any set to any set

## The problem

The first version had one object for each kind of source, and refused a plan that named the kind in power. But the commonest
second plan for a chain on a list is another list, and "any set" includes another hub. Both need two sources of one kind
at once: one in power, and one waiting at the gate.

## Options

1. **Keep one object, and tell it which of its sets is meant.** Every method gains an argument, and each source has to keep
   "current" and "pending" apart. Not built.
2. **A destination makes a source from a plan's terms.** Chosen. The history already stores every plan, so the list needs no
   state at all, and the keeper has no rule about which source may follow which. Naming the source in power falls out as a drill.

For the hub that meant a link for each consumer. ICS's consumer keeper has room for one channel, so the handshake (two
short callbacks) is now ours, and a link is given the keeper only in the first block that its validators sign.

Nothing tells a source that it has lost power. Each destination ends every block knowing whose terms signed it, and compares
that with its own state. A hook at L+1 would have been shorter, but wrong for a plan that names the same consumer again.

## A list has no stake

- A key that signs twice is struck off. A tombstone in x/slashing was the obvious record, and is wrong: the evidence module
  skips a tombstoned key, so a validator in both sets could shield its stake by offending once on the list. The record is an
  entry in the evidence module's own store, which is already queried and exported.
- At first a plan that listed a convicted key was refused. One validator could then spoil a two-week vote on its last day.
  Now the key is merely left out.

## What went wrong, or nearly

- Back on staking, a held update can keep a validator seated after its stake has gone. The stock distribution module fails
  the block on such a signer. Before there was a way back, staking's updates were never held. They are now left out of the reckoning.
- `may_leave` was true for a hub's validators while a plan for that hub still waited for its set, if the chain had changed hands before.
- The one-call wiring imported the hub's package, so every chain would have linked ICS. A test now reads the import graph.
- Couriers learnt of the hub's connection only from a plan that named it. On the first routes rehearsed without a hub
  (seed 59, and `sleeping-couriers`), nobody carried that link's transfers, and the audit failed 2.1, 3.2 and 3.8.

## In rehearsals

A list gets fresh keys on fresh nodes. Reusing the hub's nodes would have cost no processes, but a later handoff would then
never have met a node that joins, or a third set that a client cannot skip to. Random routes come from a second stream of
draws, and only above seed 50; a test pins the text of the first fifty.

## Measured

`there-and-back`, twice, on a busy machine. No payment was refused, and the sleeping relayer woke over 1,200 blocks behind.

| Run | Median block | L to L+1: hub | staking | list | Slowest payment |
|---|---|---|---|---|---|
| On stock IAVL | 0.25 s | 0.28 s | 0.26 s | 0.33 s | 0.98 s |
| On the chunked store, joining by the swarm | 0.25 s | 0.27 s | 0.30 s | 0.25 s | 1.31 s |
