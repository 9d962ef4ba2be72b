# C60. A cancelled plan left false risks behind

Found by the internal test of hubs, January 2027 (hubs/7).

The courier showed `unlaunched`, and later `stopped`, for a consumer that the chain never joined.

**Cause.** The chain keeps that consumer's record for a later plan, and the courier went by the record alone.

**Fix.** It tends a joining consumer only while a plan that was not called off names it. That costs a query of the history at each step until the handoff.

**Test.** `TestTheConsumerOfACancelledPlanIsNoRisk`.
