# One budget for a block

**The problem.** Three rules sized a proposal: a limit by time, a limit after lost rounds, and a doubling after a stall. [On two cores](larkspur-at-its-peaks.md#two-cores-on-few-machines), blocks of 13,000 to 21,000 transactions were followed by gaps of 4 to 10 s. An internal review read why.

- The limit by time measured `FinalizeBlock` and `Commit`. A fast node has executed the block by then, during the vote, so its blocks looked nearly free. The rule also took the fastest of three.
- The limit for rounds began at three lost proposals of one height. [Blocks that each took two or three rounds](the-long-checks-for-0.4.0.md) never met it, and nor did rounds whose proposal never came.
- Both were empty after a restart, so the first block took the whole backlog. The doubling then made it larger still.

## The rule

[Package `budget`](../node/internal/mempool/budget) wraps the application once, for every mempool. A proposal may have a *share* of what the node runs in a block's time.

| Choice | Why | What else was weighed |
|---|---|---|
| Time `ProcessProposal`, execution during the vote, `FinalizeBlock` and `Commit` | That is what consensus waits for | The interval between blocks: it grows with a block's size on narrow links, so the budget would feed itself |
| The median of five blocks, and 1 MB until one is timed | Neither a pause nor a third of the proposers moves it | The fastest of three, as before: one cheap block lifts the limit |
| 0.7 s, the pause, or three times the quickest small block | A chain whose every block takes 2 s would otherwise shrink to the floor | Fitting a line to sizes and times: full blocks are all of one size, so the slope is noise |
| A height with a lost round halves the share, and any other adds half | A third of the heights give 0.5 x 1.5 x 1.5, which is growth | Carrying over a height's whole cut: two bad proposers in a row, in every six, would then hold it down |
| The share goes up to 4, and counts up to 1 | One lost round leaves a backlog, which is the worst time to halve | Up to 1: at Larkspur's fifth of second rounds, that would have cost throughput at every peak. Up to 2: in [the model](the-queue-in-blocks.md), two late proposers in a row halved blocks in a peak, and 4,900 payments were refused. |
| A round is lost if its proposal was large, or if none came though its proposer voted | An absent proposer says nothing of size | |

**The review proposed to go by stored commits alone,** and to stop listening to consensus. That cannot shrink a proposal within a height, and the application is not told the round. [A burst on narrow links](bug-V74-a-burst-stalls-narrow-links.md) would stall again, since no height ends. So the budget still hears each step, and reads the stored commits only as the node starts.

## What it costs

- While proposers are absent, blocks are no longer doubled. A backlog after a stall takes more blocks, each of which comes sooner.
- Dishonest proposers whose turns come in one long run keep blocks small during that run, and for up to eleven heights after it.
- The budget is in bytes. Small transactions that are slow to run overrun it until three blocks have shown that.

## Tests

`TestExecutionDuringTheVoteCountsForTheBlockThatWasExecuted`, `TestARoundIsLostIfItsProposerVotedThoughItsProposalNeverCame`, `TestARestartRemembersLostRoundsButNotAbsentProposers` and `TestAThirdOfTheProposersCannotKeepBlocksSmall` are of behaviour that the old rules lacked. `TestRoundsThatConsensusLosesMakeProposalsSmaller` still passes unchanged, on real nodes of each kind.
