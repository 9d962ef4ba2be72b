# C43. One liar with a new client can have its own part of the gas for a handoff spent early (open)

Found by an internal tester of [C32's fix](bug-C32-a-false-chains-handoff.md), which caused it.

**How it showed.** A link's `clients` were not named. While the courier ran, a lying endpoint of the chain made a client of its false chain on the linked one, and proved a handoff under that.
One sender then got 31.5 million gas where it had got 12.7, and the real handoff had 68.5 million of 100, and not 87.3. Before C32's fix only the oldest client in use counted, so the liar had to be there before the link.

**Cause.** A proof under any live client opens the part of the endpoint that gave it.

**Why it stays.** The courier sees an older client whose chain is quiet, and a younger one whose chain changes hands. It would see just the same if the older were a stranger's, and a liar were hiding the real handoff. So it pays in both cases or in neither.

- *Only the oldest client opens a part.* Then in the second case no part opens at the real handoff, and the liar's has been spent early. That is C32 again, and its test fails. Here the honest endpoints' parts are safe, which is the lesser harm.
- *Only a client in use opens one.* That stops the bare client that was shown, but the liar need only open a connection to its own chain. The test does so.

**What to do.** Name `clients`, and no such client counts.

**Test.** `TestOneLiarsNewClientOpensNoGasForAHandoff` is expected to fail.
