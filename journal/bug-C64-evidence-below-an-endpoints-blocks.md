# C64. A courier silently skips evidence from before its endpoint joined

Found by the internal test of hubs, January 2027 (hubs/5).

**How it showed.** A validator signed twice while the courier was down. The courier came back on a node that had joined since. The offender kept its stake, and no risk was shown.

**Cause.** The search began at the endpoint's earliest block, and counted all below it as searched. The node's archive held both the header and the evidence, but no route gave the evidence.

**Fix.** A node gives it at `changeover_evidence`. A courier keeps, for each endpoint, the stretches of blocks that it has not searched, and works down each from the top until the endpoint fails.
What is left is asked for again, since an archive may be filling. A block that no endpoint can give is the risk `no_path`, until it is older than the unbonding period or 100,000 blocks.

| Design | Why not |
|---|---|
| Only show the risk | After a handoff most nodes have joined, so the operator may have no other to name |
| Have `block` give a hollow block with its evidence | An explorer would take it for a block with no transactions |
| Search upwards, as before | Nothing says where an archive begins, and one missing block would hide all later evidence |

**Tests.** `TestEvidenceBelowAnEndpointsBlocksIsChargedOrReported` failed before, and now tells the five cases apart. `TestAJoinerServesEvidenceFromBeforeItJoined` is for the node.

**Cost.** A new route, which a node of 0.2.0 lacks: with only such endpoints there is the risk, and no punishment. One call every 10 s to a pruned endpoint.
A lying endpoint can hide the risk, by claiming to have searched. It still cannot hide what another endpoint shows.
