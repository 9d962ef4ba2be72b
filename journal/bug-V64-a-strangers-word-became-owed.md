# V64. A stranger's transactions became owed by being passed on

Found by the internal review of the design, January 2027, by reading (B7).

**How it showed.** It was not run on real nodes. A stranger asks for custody and hangs up. The node's configured peers then store those bytes unchecked, and offer them ahead of their waiting clients.

**Cause.** One flag stood for any peer's request, and for everything after a restart.

**Fix.** Such an entry is `Held`, on disk too. It is passed on in a request of a fourth kind, which a peer treats as a stranger's. A peer of 0.2.0 still takes it for owed.

**Test.** `TestAStrangersWordGainsNothingByBeingPassedOnOrByARestart` fails without that kind.

**Cost.** A full peer stores such an entry, but gives its receipt only once it has room.
