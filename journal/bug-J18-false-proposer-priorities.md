# J18. An RPC server could give false proposer priorities

**How it showed.** A server rotated the priorities, and the node would have refused the true proposer.

**Cause.** No hash covers them.

**Fix, in part.** Where the set is unchanged, the priorities of the two later heights are worked out from the first, and must give the proposer that each header names if it was decided in round 0.
Where servers that pass this differ, it takes a majority. `TestFalseProposerPrioritiesAreRefusedIfTheHeadersShowIt` shows it.

**Cost.** A proposer that names another in its header makes two heights unfit to join at.

**What is left.** If every server that answers tells a lie that those two headers do not show, the node takes it, and does not mend it later. `TestALieAboutPrioritiesThatShowsOnlyLaterIsRefused` is marked as known.
