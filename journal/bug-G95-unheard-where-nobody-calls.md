# G95. A node with a replaced warrant is not answered where nobody calls unasked (open)

Found by the internal test of the fixes to signing, 9 January, which read that [G42](bug-G42-a-failback-in-a-stall.md)'s test had been given an easier set-up. It was not run on real processes.

**How it shows.** A remote signer's node fails back within a round of a stall, and has forgotten nothing. Peers heed its standby's warrant, so nobody answers it.

**Cause.** It gives up the round for a new warrant only if it hears a quorum waiting. Validators say that unasked only if they run with leases.

**What was weighed.** No cure was built. Without that evidence, a key in doubt would sign a precommit on a silence.

**Test.** `TestANodeThatHasForgottenNothingIsAnsweredThoughNobodyCallsUnasked` is G42's test as it first was, and is marked.
