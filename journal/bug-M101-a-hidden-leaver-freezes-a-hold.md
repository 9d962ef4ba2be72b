# M101. A hold sheds nobody after the upgrade, though `status` shows no shed validator (open)

**Found by** the internal test of the core, 9 January (core8/3). It is the cost of [M88](bug-M88-an-upgrade-in-a-hold.md)'s fix.

**How it shows.** Under 0.2.0 a validator is shed, and withdraws all its stake. An update is held, and the chain upgrades. Two clean stops within the cap then stall it.
The changelog's step applied only if `status` showed shed validators, and it shows none.

**Cause.** The migration marks a set that has any address in `Shed`. One stays there until its heartbeat or a handoff, but `status` lists only those that have stake.

**Not fixed.** Version 2's state does not say whether that stake left before the hold or during it. The second is M88's fork, so the mark stays. The changelog now says to end any hold first.
Not built: showing the mark in `status` and in `doctor`.

**Test.** `TestAHoldFromVersion2ShedsThoughALeaverWithdrewBeforeIt` is marked.
