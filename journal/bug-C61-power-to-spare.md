# C61. `status` and `doctor` overstated what a set could spare

Found by the internal test of the known bugs, January 2027 (known/1 and K4-8).

In a stall they said that all were signing. Of three equal validators they said that 33.3% could go, and the chain stalled when one did.

**Cause.** Silence is read from committed blocks, of which a stall has none. The margin was a rounded share of the power, in which no whole validator need fit.

**Fix.** In a stall, `status` and the live page's tile say that they cannot tell, and the doctor leaves that check out. Otherwise `status` says how many validators can go, or names the one whose loss stalls the chain.

**Tests.** `TestTheMarginIsInWholeValidatorsAndUnknownInAStall` and `TestAStalledSetIsNotSaidToHavePowerToSpare`.

The JSON, the metrics and the page's list of validators still describe the last block, and the doctor still warns of a margin only once someone is silent.
