# T90. One bit of `hearsay.json` made a node disown its shelved blocks

Found by the internal test of the fixes of data, 9 January (data3/6).

**How it showed.** On a chain that began at height 1000, a node served none of its shelved blocks, and advised deleting them. A genesis file that `join` had fetched again did the same.

**Cause.** With an unverified genesis file the node guesses that the first height is 1. It compared the shelf's note, made with the true file, with that guess.

**Fix.** A guess overturns nothing: blocks that the true file claimed stay the chain's. That alone would have served a former chain of the same id, so a folder that the true file disowns is now marked `FOREIGN`, and stays so under a guess. The log names a damaged `hearsay.json`.

**Test.** `TestAGuessOverturnsNothingThatTheTrueGenesisFileHasShown` failed before.

**Cost.** A home that joins a chain restarted under the same id, and has never had its true genesis file, cannot tell the former chain's shelf by its note. It is left with the check against the headers that it knows. That was already so if the former chain began at height 1.
