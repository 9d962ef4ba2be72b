# G4. One torn consensus log stalled a quorum

The log was dropped with a prevote that no peer had, and the guard cast only votes that were later than the sign state. The log [is now kept](bug-G1-lost-lock.md), and after every start the guard casts the last votes
that the backup or the sign state has. `TestOneTornConsensusLogDoesNotStallAQuorum` shows it, also with the log deleted. It costs nothing.
