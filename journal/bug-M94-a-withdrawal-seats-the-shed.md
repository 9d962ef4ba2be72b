# M94. A withdrawal gives a shed validator part of a seat, unheard (open)

**Found by** reading check 6.3 against the fix for [M25](bug-M25-the-shed-cap-refills.md), 9 January.

**How it shows.** Of 30, 20 and 50, the first is shed and the second withdraws. The first gets a seat of 4 with no heartbeat, which 6.3 forbids. Once the dead hold 55.6% of the stake that is left, such seats stall the chain.

**Two promises conflict.** The cap wants seats for two-thirds of the 80 that are bonded, and those who have been heard hold 50. So the seats must pass the cap, or outlast their stake, or include the shed.
The first two lower the cost of a fork, so the module takes the third. M25 has the run in which the first left 11% signing alone.

The promise stays as it is, and the audit still fails a run in which one that was shed whole comes back this way.

**Test.** `TestAWithdrawalSeatsNoShedValidatorUnheard` is marked.
