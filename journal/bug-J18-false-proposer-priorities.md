# J18. An RPC server could give false proposer priorities

**How it showed.** A server rotated the priorities, and the node would have refused the true proposer.

**Cause.** No hash covers them.

**Fix, in part.** Where the set is unchanged, the priorities of the two later heights are worked out from the first, and must give the proposer that each header names if it was decided in round 0.
Where servers that pass this differ, it takes a majority. `TestFalseProposerPrioritiesAreRefusedIfTheHeadersShowIt` shows it.

**Holes in that fix.** The servers were compared by CometBFT's `ProposerPriorityHash`, which writes each priority over the one before, and so covers little but the last. One liar that was named first beat two honest servers.
And an honest server that had pruned the trusted block was not compared at all. Now every priority is compared, also with such a server. `TestOneHonestServerShowsUpALieAboutAnyPriority` failed in both ways before.

**Cost.** Two servers that differ hold a node up until a third is named, and an honest one may serve a liar's priorities for heights from before it joined. A proposer that names another in its header makes two heights unfit to join at.

**What is left.** If every server that answers tells a lie that those two headers do not show, the node takes it, and does not mend it later. `TestALieAboutPrioritiesThatShowsOnlyLaterIsRefused` is marked as known.
If the set changes at those heights, the headers are not consulted at all.

**What was tried for the rest.**

- *More headers.* In a simulation of 100 validators, moving 0.2% of the total power between the two smallest priorities first changed a proposer after 442 blocks, and 0.02% after 22,984. They changed 188 and 21 proposers in 100,000.
  So no window shows every lie. And the longer it is, the more heights one validator can make unfit to join at, by naming another in its header.
- *The priorities' sum,* which is always nearly zero. That would pass the marked test, and stop no liar who adds to one what it takes from another. It was not done.
- *Working them out.* That takes every change of the set since priorities were last known, which is the first block or a handoff to wholly new keys. Servers prune those.

By reading, a false order costs rounds and never safety: the node votes against a true proposal, and still commits what the others decide.
