# A payment on the wire

**The problem.** Of about 490 µs that a validator spent on a payment in `surge.toml`, a profile gave 74 to HTTP and waiting clients, 47 to gossip and p2p, 30 to Go's scheduler and 21 to serving blocks.
