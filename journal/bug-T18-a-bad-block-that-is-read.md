# T18. Damage that is read stops a node, though no other can mend it

**Open.** A client asks a chain's only node for an old block that is damaged. A stock node would fail that request. This one sets its data aside, and waits with all its files: see [T17](bug-T17-genesis-for-nothing.md).
The scrub has the same effect once any peer has reported a height, though that peer may have nothing to give.

**Why it is left.** A database cannot tell who is reading it. To let the error through would have CometBFT panic in whichever goroutine met it, and end nodes that can now mend themselves.

**Test.** `TestANodeThatIsAloneGoesOnThoughAClientAsksForABadBlock` is expected to fail.
