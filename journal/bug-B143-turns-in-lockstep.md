# B143. Two chains' honest endpoints were never paired

Found by an internal review of 0.4.0 (links-3), 10 January 2027.

**How it showed.** The first endpoint of one chain and the second of the other hid packets. Nothing was rescued, and no risk showed.

**Cause.** Both chains moved to their next endpoints at the same time, so only equal places were paired.

**Fix.** [A task's turns](turns-among-endpoints.md) go through all pairs.

**Test.** `TestTheHonestEndpointsOfTwoChainsArePaired`.

**Cost.** With one honest endpoint among three of each chain, that pair has 10 s in every 90.
