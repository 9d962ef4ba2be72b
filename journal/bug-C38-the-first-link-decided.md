# C38. The first link decided for all whether a handoff was near

Found by an internal review of [C33's fix](bug-C33-a-season-cut-short.md). With a lying endpoint of the chain, a first link that showed only a false chain's client opened every link's gas for a handoff, or kept it all shut at the real one.

**Cause.** There was one season, and the search for a proof stopped at the first link under whose client anything was proven, even that there was no handoff.

**Fix.** Each link has a season of its own, and only its own clients judge a proof for it.

**Test.** The last two checks of `TestAFalseChainsHandoffCannotUseUpTheGasForTheRealOne` failed before.

**Cost.** While endpoints differ, or one is away during a handoff, a proof is sought for each link and not once.
