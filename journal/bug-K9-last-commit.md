# K9. The copy of the last commit was not synced

It is now written and synced before the key signs at the height above. That costs one sync a height. No real loss of power was run, and no test shows the sync.

Where the file is lost all the same, the key's own precommit is still in `last_signatures.json`, but the guard kept it back while it was in doubt. It is signed already, so it is now cast regardless (`TestAnEarlierVoteIsCastThoughTheKeyIsInDoubt`).

**Still open.** With the file deleted and the others restarted, that was not enough: they said `no_quorum`, since the wiped node does not answer a roll call at a height that it knows to be decided. If it did, it would help to
convince a restored validator that the past is the present. So the chain waits for another node that saw the block. `TestAStallEndsThoughNoRunningNodeHasTheLastCommit` is marked as expected to fail.
