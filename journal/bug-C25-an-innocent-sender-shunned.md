# C25. One lying endpoint can have an innocent sender shunned for an hour

**Open.** If one simulation says that a packet takes too much gas, a courier leaves all of its sender's packets on that route, in that direction, to relayers for an hour. It asks no second endpoint.
Where no relayer is at work, those packets wait, and may time out.

`TestALyingEndpointCannotHaveASenderShunned` is marked as expected to fail. The liar calls a plain transfer 5 million gas, once, and then falls silent. Another sender's later transfer is carried through the honest endpoint, and the first is not.
With the hour cut to a second, the test passes.

No fix was tried. By reading, a false "too large" does the same. A cure must still keep [a packet that really is too large](bug-C4-one-large-acknowledgement.md) from spoiling every batch.
