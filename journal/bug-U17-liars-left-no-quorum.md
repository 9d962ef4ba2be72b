# U17. A liar and a dead node left "no quorum" while blocks went on

**How it showed.** By reading: if they held a third together at the end, every link, 6.1 and 6.6 were excused.

**Fix.** Liars count towards a quorum while the chain is making blocks with them. A real rehearsal then showed the same flaw in outages: the time after the last saved payment was excused for ever, and a lost payment with it. That outage now ends where blocks go on.

**Test.** `TestALiarAndADeadNodeExcuseNothingWhileBlocksAreMade`.

**Cost.** None.
