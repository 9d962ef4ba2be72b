# C1. One answer from an endpoint crashed the courier

A commit signed in the year 0 made CometBFT panic. That is mended with [J2](bug-J2-an-answer-that-panics.md), and `TestACommitSignedInTheYearZero` shows it.

There was a second panic: evidence of an attack that named a chain whose revision is over 64 bits. Such evidence is now dropped as another chain's, and making a header of it returns an error. `TestEvidenceThatNamesAnImpossibleChainCausesNoPanic` shows it. It cost nothing.
