# T29. A websocket call for a bad block made a lone node give up its data

Found by an internal tester of the fixes to storage.

**How it showed.** A call for a damaged block failed over HTTP, as [T18's fix](bug-T18-a-bad-block-that-is-read.md) has it. Over a websocket it had the node set all its data aside.

**Cause.** CometBFT runs those calls in a goroutine of its own, which was not known to serve requests.

**Fix.** It is now.

**Test.** `TestANodeThatIsAloneGoesOnThoughAClientAsksForABadBlock` now asks that way too, and failed before.

**Cost.** None.
