# G70. A new validator's standby stalled the chain at L+2

Found by the internal test of the record, January 2027, as record3/7.

**How it showed.** With no fault, block L+1 moved a lease to an idle standby. The key had a third of the power, and neither of its nodes signed again. 0.2.0 has it too.

**Cause.** A standby claims the lease when the key has not voted lately, and a key that has just got its seat has not. The winner was then shown the holder's vote at L+1, and counted as a third that had lost its sign state.

**Fix.** A standby makes no claim from the height before its key's seat until the holder has had four heights in which to vote.
And a process that holds the lease has lost no lock, if all that it lacks was signed by the block that gave the lease. The former holder precommits nothing after that.

**Tests.** `TestANewValidatorsStandbyClaimsNothingAtTheHandoff` and `TestAKeyWithAThirdSignsAfterTheBlockThatMovedItsLease` failed before.

**Cost.** A key that returns to the set on another machine misses four more blocks. A standby that is started just before H may still get the lease in L, and then needs the override if the chain needs the key.
