# C64. A courier silently skips evidence from before its endpoint joined

Found by the internal test of hubs, January 2027 (hubs/5).

The offender keeps its stake, and no risk is shown. The search begins at the endpoint's earliest block, and counts all below it as searched.

Open: not yet tried. `TestEvidenceBelowAnEndpointsBlocksIsChargedOrReported` is marked.
