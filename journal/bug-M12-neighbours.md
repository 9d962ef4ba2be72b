# M12. Absent neighbours keep the gate shut (open)

**How it shows.** On a list of 180 equal powers, eight dead members with adjacent addresses stop the handoff, with 96% ready. That breaks promise 4.4.
The same goes for four dead members of both sets that [cannot be shed](bug-M3-first-proposers.md).

**Cause.** They would propose one after another. On standard nodes eight such rounds take 60 s, so the gate stays shut, and the chain runs on its old set.

**Why it is open.** Each way out breaks another promise. Opening breaks 4.1, and seating the set without them breaks 1.5. The module cannot change the order of proposers
except by the powers, which 1.5 fixes too. Only shorter rounds would do, and a standard node keeps CometBFT's. Governance can plan again without them, or with a higher `max_absent_proposers`.

**Test.** `TestTheHandoffHappensThoughEightNeighboursAreGone`, which is expected to fail.
