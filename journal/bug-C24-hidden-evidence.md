# C24. One lying endpoint can hide evidence until the courier restarts

**Open.** A courier searches each block once, through whichever endpoint it prefers just then, and believes that endpoint's header about whether the block holds evidence.
Its mark then moves past the block, so an honest endpoint is never asked about it, and no risk is raised. The offender goes unpunished unless another courier, or this one after a restart, reads the block from an honest endpoint.

`TestALyingEndpointCannotHideEvidence` puts a real double vote in a block, and is marked as expected to fail. With the honest endpoint first, the vote is found. With the liar first it is not, though each endpoint has two turns.

No fix was tried. By reading, a false history or a false earliest height moves the mark too, so verifying the headers would not be enough. A mark for each endpoint should cover all three.
