# K9. The copy of the last commit could be lost by itself

A wiped key that knows it has signed at one height signs nothing at the height below, and does not answer a roll call there. If no other running node saw that height decided, the rest need the commit.
That was in `last_commit.bin`, which was not synced. With the file gone, 80% of the power made no block in 60 s.

Only three things can tell a key that it has signed above a height: a node that has passed it, and so has the commit; its sign state; and `last_signatures.json`. The commit is now in that last file, synced before the key signs above it,
so there is no file to lose apart from it. The key's own precommit is also cast in spite of doubt, since it is signed already (`TestAnEarlierVoteIsCastThoughTheKeyIsInDoubt`).

`TestAStallEndsThoughNoRunningNodeHasTheLastCommit` failed before. It deleted that one file, and now deletes all but the key and `last_signatures.json`. No real loss of power was run.

A next validator that [votes at L+1 while it holds L](bug-K6-one-new-validator.md) has no commit in its block store, and at first kept none. The hold now gives it one (`TestANextValidatorAloneBehindAStockNodeDoesNotCommitTheLastBlock`).

To have the key answer the roll call was rejected: it would help to convince a restored validator that the past is the present.

**Cost.** The commit is written again with each signature of the height. An operator who puts a sign state alone on an empty machine must bring `last_signatures.json` too, or wait for a node that saw the block.
