# C53. After a new chain id, a courier said `unreachable` at every block

Found by the internal test of IBC, 9 January (ibc/6).

The risk came and went with each block, though the link carried packets.

**Cause.** The feed fetched the header of every handoff in the history, and stopped at the first that failed. So it also missed any later handoff.

**Fix.** A header that no endpoint gives is passed over, and sought again after 30 s. It is no risk by itself: a client that needs it finds it by bisection, or shows `no_path`. Reading the former id's headers would have mended this case, but not that of a pruned one.

**Test.** `TestAHandoffThatNoEndpointGivesIsNoRiskAndHidesNoLaterOne`.
