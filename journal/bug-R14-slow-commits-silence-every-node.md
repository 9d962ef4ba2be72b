# R14. On slow disks, every node of a healthy chain refuses queries at once

Known from [late blocks](late-blocks.md), and run by the internal test of answers, January 2027 (answers/known-K4-23). With 2 s added to each fsync, all three validators said `catching up` in 102 of 378 rounds.
A validator calls a height undecided only until its precommit. If the commit then takes over 3 s, `catchup.Judge` has neither a recent block nor such a word. A fix must give it, and the marked test, the time of the next block's votes.
Open: not yet tried. `TestANodeThatIsSlowToCommitTheChainsLastBlockStillAnswers` shows it.
