# G29. A whole set that ran `rollback --hard` stalled for good

Found by an internal tester of the node's core, and at an upgrade's halt by one of the operator's tools. The guard casts its precommits again, so the block that was removed is decided, and no node has it.
The last fix for [G17](bug-G17-stranded-lock.md) gives consensus that block from `config/prevoted`, and both testers' cases resume with it.

That left the case of keys that had prevoted at the next height, since the folder then dropped the block, while `last_signatures.json` still had its commit. The folder now keeps that height too.

`TestAWholeSetThatRemovesItsLastBlockCommitsItAgain` failed before, and passes. A set that removes more blocks from every node still waits for a copy of them: its keys cannot sign others.

**Cost.** Room in `config` for the blocks of one more height.
