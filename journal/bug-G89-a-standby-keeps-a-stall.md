# G89. A standby kept its holder from showing that the chain had waited

Found by the internal test of operators' tools, 9 January (operator5/3).

**How it showed.** A holder with 40% was restarted or overridden in a stall. The others came back after five minutes, and said `long_absence` for good.

**Causes.** While the holder was down, its standby had said that it lacked the sign state. Only a holder that had seen a block since its start outweighed that word.
A standby on the same signer had also taken a warrant, though it could never be cleared. That silenced the holder, and left the signer unable to confirm the holder's last signature.

**Fix.** Any holder that may sign, and has lost nothing, outweighs its standby's word. A standby takes a warrant at the undecided height only if nothing that it hears would keep it from being cleared. An overridden holder needs no [report](bug-G84-an-override-beside-a-running-holder.md) at that height.

**Tests.** `TestAStandbyDoesNotKeepItsHolderFromShowingThatTheChainHasWaited` and `TestAStandbyThatCouldNotBeClearedTakesNoWarrantFromItsHolder`.

**Cost.** Such a standby with no warrant says `no_quorum` or `forgot`, where it said `a_third_forgot` or `long_absence`. It offers the same override.
