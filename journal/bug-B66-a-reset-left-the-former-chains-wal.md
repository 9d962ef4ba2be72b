# B66. With `db_dir`, a survivor panicked at every start of the restarted chain

**How it showed.** An internal review followed the guide with `db_dir` set. The node ended in `AddVote() on nil VoteSet`.

**Cause.** `unsafe-reset-all` empties only `db_dir`, so the WAL stayed. At a chain's first height CometBFT replays all of it, with the former chain's votes.

**Fix.** Our daemon's `unsafe-reset-all` deletes the WAL too, wherever it is. The guide now moves `data` away where it copied it, which serves stock nodes, and needs no room for a second state.

**What else was weighed.** To note the chain's id beside the WAL would add a file and a check to every start. To have the reset empty `data` would delete more than it did, such as an operator's backups.

**Cost.** None. The command forgets the sign state anyway, and deletes a WAL that is in the usual place.

**Test.** `TestAResetLeavesNoVoteOfTheFormerChainWhereverTheWALIs` failed before.
