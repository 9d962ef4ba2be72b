# M3. The gate opened into 12 absent proposers in a row

**How it showed.** Twelve small, dead members of both sets would have cost L+1 114 s.

**Cause.** The gate took every member for a newcomer, and CometBFT puts those who stay far ahead of newcomers.

**Fix.** The state has no priorities, so the gate takes silent members of both sets to be as far ahead as CometBFT allows, which is two turns each. Once shed they are newcomers, and the gate opens. It does not do so if those who stay and sign are a quorum, as in an amended list, since the turns then go on much as before.

**Tests.** `TestTheGateDoesNotOpenIntoMoreAbsentProposersThanThePlanAllows`.

**Cost.** The switch waits about ten blocks for the shedding. If four or more such members cannot be shed, the gate stays shut until a plan leaves them out, which widens [M12](bug-M12-neighbours.md).
