# M15. Until the first plan, dead validators were said to be signing

**How it showed.** Found by an internal tester of the operator's tools. With one of four validators stopped and no plan yet, `status` said "4 of 4 signing", `doctor` found power to spare, and `ChangeoverMarginThin` could not fire.
That is when a team decides whether to propose.

**Cause.** The module noted who was missing from each commit only once it had a history, and a validator with no note counts as signing.

**Fix.** It notes them from its first block. Nothing acts on a note without a plan, so the chain still follows staking exactly.

**Test.** `TestASilenceIsReportedBeforeAnyPlanAndShedsNobody` failed before.

**Cost.** This changes what a block does: a write when a validator begins or ends a silence. Every node must take it at one height.
