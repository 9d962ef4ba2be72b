# M4. One coin stalled the chain after a return to staking

**How it showed.** A dead staker was seated with 33%, and given one more coin. An hour later the hold ran out, and the chain stalled.

**Cause.** The grace, which is the same hour, kept it from being jailed meanwhile.

**Fix.** When a hold of staking's update runs out, validators that are silent in their seats are shed, if that leaves a live quorum. The cap is on the seats that they have, and not on what was delegated since.

**Tests.** `TestOneCoinDoesNotStallAChainThatHasJustReturnedToStaking`.

**Cost.** Shedding, with its price in safety, can now happen outside a plan. With `shed_cap` 0/1 it does not, and the chain stalls as before.
