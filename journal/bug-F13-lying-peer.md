# F13. A listed peer that lies brings about a false yes

**Open.**

**How it shows.** One receipt from a listed peer, which need be no validator, has a node say yes though no validator holds the transaction. `TestAListedPeerCannotVouchForValidatorsThatItIsNot` is marked as expected to fail.

**Cause.** A receipt is an unsigned count, which each hop translates. Nothing in it can be checked.

**Tried: believe no receipt,** so that a yes comes with the block. No peer can lie about that. Three validators handed over to three at 200 transactions a second, and all the new ones were paused for 20 s. Each was run once, on three cores:

| | Refused | Lost | Median wait | Slowest |
|---|---|---|---|---|
| With receipts | 157 | 0 | 1.03 s | 25.4 s |
| Without | 302 | 0 | 1.02 s | 23.8 s |

Both passed their audit. But nobody gets a yes in a stall, and two of the five tests of `node` that were run failed for that: `TestWhatANodeAcceptedOutlivesItAndItsPeerTogether` and `TestASearchInAStallIsAnsweredWhenBlocksComeAgain`.
A client that waits for each answer, as Hermes does, gets one transaction a block. It was not kept, since it changes what every rehearsal's clients see, and the full rate and the other rehearsals had not been run with it.

**Left to try.** That, with those runs. Or receipts that validators sign: a node would send round the hashes that its clients wait for, and each validator would sign which of them it has synced. That was only reasoned about.
