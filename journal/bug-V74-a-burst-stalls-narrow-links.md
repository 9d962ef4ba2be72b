# V74. With narrow links, one burst of payments stalls the chain for minutes

Found by the internal test of the record, 9 January 2027 (record2/4).

**How it shows.** On uplinks of 10 Mbit/s, 4 MB of payments left fast nodes with no block for 100 s. Unmodified nodes with the same timers stall too.

**Cause.** Nothing makes a proposal smaller after lost rounds.

**Open: not yet tried.** `TestProposalsShrinkAsRoundsAreLost` is marked. It shows the cause, and not the stall.
