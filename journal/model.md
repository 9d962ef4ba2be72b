# Keeping the model small

The properties are about sets, heights and who holds which header, so the model keeps those and drops time.

- **The gate is one condition.** Margin, patience, absent proposers and the roll call can only close it. A gate
  that may close at any moment covers every setting of them, with no clock and no heartbeats in the state.
- **Votes are not state.** Each height tries every split of its signers between two blocks, in one step. A fork is
  two quorums, and not a flag that a mutant sets.
- **Crossing needs no fairness.** Every step makes progress and the chain is finite, so every run comes to rest.
  "Eventually the client is at the tip" becomes "at rest, it is", and all four properties share one search.
- **The client gets the worst commit**, in which the absentees are the signers that it would have trusted.

The search stores 2,754,228 states. The first version counted a set's members with a macro, checked the properties
in four searches, and tried the dullest steps first, so that most broken variants took over a million states to
fail. It had not finished after 280 s. With a table of sizes, one search, and blocks made last, the whole of
`make spec`, with its 14 broken variants, took 30 s. The machine was busy both times.

A gate at exactly two-thirds is not among the variants: sets of four cannot tell it from the real one. Shedding
is left out too. One honest validator shed from four leaves the dishonest one with a third, which is the cost that
`docs/trust.md` states, and no property here would survive it.

The model found no fault in the rules. It was written after them.

## Routes have a model of their own

Three plans need thirteen heights and a choice of source for each, on top of 2.7 million states for nine heights and one.
So `route.pml` drops what the first model has settled (votes, single nodes, pruning), and keeps what one handoff can do to
another. It stores 2,143,369 states, and takes 4 s. It too was written after the code, and found no fault in it.

## So has the choice of who is seated

Both models began with the hub's launch set being current, and left shedding out. Two real faults lay in just those two
places: [a stale launch set](the-hubs-newest-set.md), and [shed validators seated again](shed-until-heard.md). `seating.pml`
has the hub's queue, a second approval, and three validators to shed. Its variants `PROVE_NEWEST` and `CAP_ONLY_NEW` are the code as it was.
