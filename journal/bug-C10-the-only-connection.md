# C10. `propose` took a stranger's connection for the only one

Connections were reduced to one for each pair of clients, the first in text order. Now each open connection counts, a pair for IBC v2 does not, and one whose client cannot be read is an error. `propose` and the doctor also refuse a provider's connection that has a delay.
`TestAStrangersConnectionOnTheSameClientsIsNotTakenForTheOnlyOne` shows it. A chain with two connections on one client must now give `--connection`.
