# R14. On slow disks, every node of a healthy chain refused queries at once

**Found by** [the work on late blocks](late-blocks.md), and run by the internal test of answers, January 2027 (answers/known-K4-23).

**How it showed.** With 2 s added to each fsync, all three validators said `catching up` in 102 of 378 rounds.

**Cause.** A validator calls a height undecided only until its precommit. If the commit then takes over 3 s, a node has neither a recent block nor such a word.

**Fix.** The caller waits for the commit, as on an unmodified node, and gets the new state. `Tip.Settled` does that for queries, searches and `/status`, only while the node is executing the last block that it knows of, and for a moment after, until the validators' word has come. The same script then had no refusal in 276 rounds.

**What was not done.** The marked test wanted the old state to be called the latest meanwhile. [That was once built](internal-review-21-consensus.md), and taken out since it weakens the promise of 3 s. So the test was replaced.

**Test.** `TestANodeThatIsSlowToCommitTheChainsLastBlockStillAnswers`, now on a real node.

**Cost.** Such a call takes up to 8.5 s, where it was refused at once. Once a block has been in hand for 7 s, calls are refused at once again, so a hung disk holds up no client. A lookup of an unknown hash still says that the node cannot tell, which is true while a decided block is unread.
