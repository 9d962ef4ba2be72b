# Internal review 37: the first fixes after 0.4.0

10 January 2027. Three testers that had written none of the fixes each read one group, and tried to break it on the real programs, for about half an hour on four cores of a crowded host. They also read every changed test.

**They found ten bugs, of which the fixes had caused six.** One of those was a fork, and one a wrong slash. Each of the six passed its own tests and the scripts that had shown the first bug.

| Fixes | Finds | Caused by a fix |
|---|---|---|
| The module and evidence, at c0781120 | A report slashed stake long after its offence had expired. A second offence, and evidence in an upgrade's block, silenced proposers of a mixed chain. A rotated key could not be reported. These are B26 to B29. | The first |
| The guard, the mempool, lookups and listeners, at cc958368 | [B179](bug-B179-a-slow-clock-freed-restored-validators.md), [B180](bug-B180-those-that-wait-hid-the-rest.md), [B181](bug-B181-a-forged-mark-in-the-index.md) | All three |
| Stock nodes and `recover`, at c6511660 | The three of [B182](bug-B182-sentries-that-left-too-soon.md) | Two |

## What held

Each was run once.

- Reports to all three kinds of node, evidence through a handoff, forged headers, and an overlap's pay.
- Upgrades from 0.4.0 with a plan pending, in an overlap, and under a provider.
- A record of 5,828 answers over a handoff with kills, pauses and cuts, on standard and fast nodes.
- Five `leave`s at once. Remote signers in long, relative and read-only homes. `recover` twice in a row.

## The changed tests

The readers judged each as strict as before, or gone with its mechanism, but for these.

- `TestAJoinerGetsPastEvidenceInItsVeryFirstBlock` went with the restart that it tested, and no test has that case now. `TestAJoinerOutlivesAnOldAttack` and its like no longer wait for the log line that proved their trigger.
- The deposit's test keeps its order, and has a looser bound in blocks. That is B103's cost.
- Three mends of tests that failed by chance wait for a condition, remove a handshake's deadline in a set-up, and run Hermes as the manual says. The reader found them justified, though the first is a retry by the letter.
- The couriers' tests lost an assertion of the preferred endpoint with that mechanism. Nobody checked that the tests of turns cover it.

## Not tried

The triggers of B1 to B4, B8, B9 and B11 to B14; hostile peers after B100 to B102; full listeners; the EVM; and `recover` with links or packets. No tester tried the fixes of couriers, of the view, or of B110 to B115.

## Leads, by reading

- A stock daemon remembers 256 pieces of evidence unverified, so junk may crowd out a true one. Our pool loads CometBFT's whole state for each piece.
- A forged header that is reported under a provider keeps its signers' earlier double votes from being reported.
- An undelegation of more than its sender's balance counts as unpaid, and so waits for its turn in a backlog.
- After `recover`, the carried events are only in the first block's results, which stock nodes may prune before relayers return. A counterparty with no empty blocks can only be skipped.
