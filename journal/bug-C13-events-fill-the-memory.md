# C13. A lying endpoint could fill a courier's memory with events

The cache of events was bounded in entries and not in bytes, and held 412 MB after 100 answers. It now holds 96 MB at most, [for each chain](bug-C21-events-of-many-routes.md), and no packet of over a megabyte, which a stock mempool would not take.
`TestALyingEndpointCannotFillARelayersMemoryWithEvents` shows it. Such a packet is left to relayers even on a chain that would take it.
