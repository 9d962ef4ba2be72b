# A11. Couriers served a dead client that bore the provider's name

A fork of an earlier rehearsal's data holds a connection to an earlier chain with the hub's id. With no plan to name a connection, couriers carried transfers over that one, and the audit failed a sound daemon.
They now take the first open connection whose far end, on the provider, names it in return. `TestTransfersGoOverAConnectionThatTheProviderKnows` shows it. The two rehearsals that showed it then passed. It costs a query of the provider every 30 s.
