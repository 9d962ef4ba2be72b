# M3. The gate opened into 12 absent proposers in a row

**How it showed.** Twelve small, dead members of both sets would have cost L+1 114 s.

**Cause.** The gate took every member for a newcomer, and CometBFT puts those who stay far ahead of newcomers.

**Fix.** The state has no priorities, so the gate takes dead members of both sets to be as far ahead as CometBFT allows, which is two turns each. Once shed they are newcomers, and the gate opens. It does not do so if those who stay and sign are a quorum, as in an amended list, since the turns then go on much as before.

**A hole in the first fix.** It took one missed commit for death. Ten validators of the least power, of which four missed each block in turn, were never shed or jailed, and kept the gate shut for all the 200 blocks tried.
Now the gate refuses to arm only for a silence that is long enough for shedding, and the confirmation counts those who have signed nothing since arming. Each missed confirmation doubles the next one's time, so they must sign within it, or be shed.

**A hole in the second.** The doubling stopped at 48 blocks, and nobody with a live heartbeat is shed. With a `heartbeat_life` of a minute, ten validators of the least power that fell silent at each arming held the swap off for all the 300 blocks tried.
The doubling now goes on until a confirmation outlasts both that life and `shed_after`. With the default rules nothing changes.

**Tests.** `TestSmallValidatorsThatFallSilentAtEachArmingCannotKeepTheGateShut`, `TestTheGateDoesNotOpenIntoMoreAbsentProposersThanThePlanAllows`, `TestSmallValidatorsThatSignNowAndThenCannotKeepTheGateShut`, `TestTheGateSaysThatItWaitsForDeadMembersOfBothSetsThatCannotBeShed`.

**Cost.** The switch waits for the shedding, and may miss a confirmation first. A member that dies after the arming is not seen, like any crash in the last blocks. If four or more such members cannot be shed, the gate stays shut until a plan leaves them out, which widens [M12](bug-M12-neighbours.md).
