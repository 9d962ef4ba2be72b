# Compact blocks, and the rest of what CUBIC needs

**The problem** (U11). With CUBIC, round trips of 100 ms and one packet in a thousand lost, a connection carries about 0.56 MB/s, and [a chain committed 500 payments a second of 4,700](at-full-size-again.md#tcp). A node took each whole block from one peer, on the connection that carries its votes, though it held most of those transactions. [The specification](../node/fast/internal/consensus/README.md) has the protocol that was built.
