# T24. A node took back only a part of what it had given up

**How it showed.** In an internal review. A node that went back to its own state left its evidence, its indexes and its snapshots set aside, and deleted them once it was `ready`, though nothing had replaced them.

**Cause.** It took back only what it needed in order to start.

**Fix.** It takes back all of them, at no cost.

**Test.** `TestAllThatWasGivenUpIsTakenBack` failed before.
