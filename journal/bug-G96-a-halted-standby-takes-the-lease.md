# G96. A halted standby of 0.2.0 took the lease from its upgraded holder

**Found by** the internal test of the upgrade, 9 January (core6/1).

**How it showed.** At an upgrade's halt a validator was stopped and upgraded, and its standby was left for later. The upgraded chain gave the lease to the standby, which could not vote, and stalled, since it needed that key.

**Cause.** A standby of 0.2.0 takes the halt for a stall, and claims the lease once its holder has gone. The claim waited in the mempools of halted nodes, which passed it on, and it was young enough for the new release to take.

**Fix.** After the block that migrated the module's state, a claim that names an earlier height is refused. Only an upgraded process can name that block or a later one. A claim in that block itself was made before the halt, and still counts.

**Test.** `TestAClaimThatWasMadeAtAnUpgradesHaltTakesNoLease`.

**Cost.** One more read for each claim, as part of consensus version 3. An upgraded node that claims before it has the upgrade's block is refused too, and makes a new claim 16 blocks later.
