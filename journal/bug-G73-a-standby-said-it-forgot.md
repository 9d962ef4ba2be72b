# G73. An idle standby's word counted against its key

Found by the internal test of the record, January 2027, as record3/1 and record3/4.

**How it showed.** On a healthy chain, two standbys said `a_third_forgot`. And a validator with an idle standby did not count as having stayed, so others that had been down for five minutes needed the override.

**Cause.** A standby said at every height that its key had lost its sign state. Under a warrant, that word is never taken back.

**Fix.** A standby says nothing while it sees the holder at work. A key counts as having stayed if a process that is sure of its past calls for it, whatever a standby has said.

**Tests.** `TestAStandbyOffersNoOverrideWhileTheHolderVotes`, and a case of `TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther`, failed before.

**Cost.** A standby on the holder's signer takes over up to 3 s later in a stall.
