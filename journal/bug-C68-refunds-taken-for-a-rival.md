# C68. A courier took its own refunds for a rival's work

Found by the internal check of clients' records, January 2027 (record3/8).

**How it showed.** The courier was the only relayer, and one user kept sending packets that expired at once. Other users' packets then waited 50 s, as if relayers had missed them.

**Cause.** A packet that leaves the backlog counted as carried by somebody else. An expired one leaves it when it is refunded, which is work in the other direction, and here the courier's own.

**Fix.** When waiting packets lose their commitments, the courier asks the destination whether it received them. Those that it did not are no sign of a relayer.
Going by the packet's deadline would have spared the query, but a packet may be refunded before its event has been read.

**Test.** `TestRefundsOfExpiredPacketsAreNoSignOfARelayer` failed before.

**Cost.** One more query in a look that finds such packets.
