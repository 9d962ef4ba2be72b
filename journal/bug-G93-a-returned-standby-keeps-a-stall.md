# G93. A standby that shared a long outage keeps its holder from ending the stall

**Closed** by [deleting the standby with a local key](no-standby-with-a-local-key.md), and its reports. `TestAHolderHasStayedThoughItsStandbyWasLongAway` passes. What follows is of 0.3.0.

Found by the internal test of the fixes to signing, 9 January (signing5/1). [G84's fix](bug-G84-an-override-beside-a-running-holder.md) made it.

**How it shows.** A validator with 40% stayed up. The other two, and its standby with a local copy of the key, were down for 305 s. When all were back, no block came. The two said `long_absence`, and the holder gave no cause. To stop the standby did not help.

**Cause.** A standby that was long away may have been restored, so it reports that it may have signed at any height. Its holder then does not count as having stayed. Only a block ends the standby's doubt.

**What was weighed.** No cure was built.

- To report the true height. A standby that was overridden, helped to decide blocks and was then restored would report an old one. Its holder would free restored validators, and fork the chain. To undo G84's fix does the same.
- To count the holder once all of the power is present. Restored nodes are present too.
- To record an override where no snapshot reaches. The machine's memory does not outlast a loss of power, and the peers that saw it may be restored as well.

**Way out.** Override the returned validators, as after [any long outage](bug-G67-a-long-outage-needs-the-override.md): `TestOverridingTheReturnedValidatorsEndsAStallThatAStandbyKeeps`, on the model.

**Test.** `TestAHolderHasStayedThoughItsStandbyWasLongAway` is marked.
