# M36. A plan that drops a reward denomination keeps from the provider what it had earned

**Found by** the internal test of sources, January 2027 (sources/2).

**How it showed.** Fees and the bonus stayed in the provider's account here, and went to the stakers when the chain left.

**Cause.** The denominations are replaced before what is owed in the old ones has been sent.

**Fix.** A consumer's record keeps every denomination that a plan or `MsgUpdateParams` drops. What was earned in those is still sent, also if it comes back, and after leaving.
Each coin is now sent by itself, or one that was dropped because it cannot be sent would hold up the rest.

Coins that 0.2.0 has stranded cannot be told from stray payments. To send them, name their denomination again.

**Tests.** `TestAProviderIsSentWhatItHasEarnedInACoinThatANewPlanDrops` and `TestAPaymentThatComesBackInACoinThatGovernanceHasDroppedIsSentAgain`.
