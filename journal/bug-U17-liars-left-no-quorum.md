# U17. A liar and a dead node left "no quorum" while blocks went on

**How it showed.** By reading: if they held a third together at the end, every link, 6.1 and 6.6 were excused.

**Fix.** Liars count towards a quorum while the chain is making blocks with them. Outages go by the faults and the payments saved, as before.

**Test.** `TestALiarAndADeadNodeExcuseNothingWhileBlocksAreMade`.

**Cost.** None.
