# M36. A plan that drops a reward denomination keeps from the provider what it had earned

**Found by** the internal test of sources, January 2027 (sources/2).

**How it showed.** Fees and the bonus stayed in the provider's account here, and went to the stakers when the chain left.

**Cause.** The denominations are replaced before what is owed in the old ones has been sent.

**Open:** not yet tried. `TestAProviderIsSentWhatItHasEarnedInACoinThatANewPlanDrops` shows it.
