# V74. With narrow links, one burst of payments stalls the chain for minutes

Found by the internal test of the record, 9 January 2027 (record2/4).

**How it shows.** On uplinks of 10 Mbit/s, 4 MB of payments left fast nodes with no block for 100 s. Unmodified nodes with the same timers stall too.

**Cause.** Nothing makes a proposal smaller after lost rounds.

**Fix.** Every node counts the proposals of over 64 KB that a height loses. After the third, it proposes an eighth as much, and half of that after each further loss. A height that loses none adds a quarter, and the limit ends after 30 blocks. In three runs of the script, all 600 payments were saved after 55 to 62 s. With `block-bytes = 200000` from the start, that takes 23 s.

**Test.** `TestProposalsShrinkAsRoundsAreLost` fails without it. As first marked, it only asked for ten proposals at one height, and it now plays the rounds. Package `throttle` has the rule's own tests.

**Cost.** After three such losses for any cause, blocks are smaller for up to 30 blocks.

**Not built.** To go by a node's own lost proposals: in a large set none has a second turn. To go by the round's number: absent proposers lose rounds too, and then blocks should be larger. To cut at the first loss: one proposer could keep all blocks small. To lower `MaxTxBytes`: an application that adds vote extensions may then fail to propose at all.

The three lost rounds still take their time.

## An application's own mempool

Such an application ignores what it is offered, and so proposed as much again.

**Fix.** If its proposal is over the limit, it is asked again, with a `MaxTxBytes` that holds the start of that proposal and its heartbeats. What it injects comes first, and so still fits. After a rejection at that height it is not asked again, so one that insists on a whole block cannot stall for this.

**Tests.** `TestProposalsFromTheApplicationsOwnMempoolShrinkToo` fails without it. `TestRoundsThatConsensusLosesMakeProposalsSmaller` covers the wiring to consensus, on real nodes of each kind.

**Cost.** While the limit lasts, such an application prepares each full block twice.
