# U11. `equivocate` on a relayer excused its links

**How it showed.** A client that never crossed L passed 2.1, if its relayer had been told to equivocate, which does nothing.

**Cause and fix.** The fault took anyone off work. It now counts only against a node that is not a sentry.

**Test.** `TestAFaultThatDoesNothingToARelayerExcusesNothing`.

**Cost.** None.
