# C13. A lying endpoint could fill a courier's memory with events

The cache of events was bounded in entries and not in bytes, and held 412 MB after 100 answers. It now holds 96 MB at most, [for each chain](bug-C21-events-of-many-routes.md), and no packet of over a megabyte, which a stock mempool would not take.
`TestALyingEndpointCannotFillARelayersMemoryWithEvents` shows it. Such a packet is left to relayers even on a chain that would take it.

That test has 800 MB of JSON decoded, which takes over a minute of a core, since each layer from the door to the event scans it again. It used to allow two minutes for all of that, and then five seconds for the last answers,
which count as held while they are decoded. The blocks that its two chains made meanwhile counted too. So a slow run could fail in three ways. It now halts the chains, waits for each answer, and then waits for the passes to end. The answers and the limit of 200 MB are the same.
