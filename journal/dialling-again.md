# A short cut, with peer exchange

**The problem.** Where nodes find each other through a seed, a cut of 11 s kept them apart for up to 18 s after it had healed. Stock nodes took under 6.
Ours close a connection that has been silent for 8 s, since CometBFT would refuse the peer's new one as a duplicate for a minute and a half. Only listed peers were then dialled again.
The rest waited for the peer exchange, whose rounds are 30 s apart, with a backoff.

**Options.**

- *Keep silent connections to unlisted peers,* as CometBFT does. Not built: TCP's own backoff makes a long cut last nearly twice as long, and a peer that restarts behind the cut is locked out.
- *Dial again,* which was chosen. The end that made the connection dials about once a second, for up to ten minutes. It stops when a connection has lasted three pauses, because a peer that
  still holds the old one accepts the handshake and then hangs up. It also stops when `max_num_outbound_peers` is reached. The other end does not dial, since it knows only the address that the peer claims.

**Measured.** Four validators and two RPC nodes, all standard, that knew only a seed. Cuts dropped packets, and closed nothing. The two builds ran side by side on a busy machine, once each.
The figures are seconds from the heal until every node that was cut had two new blocks.

| Cut | d46d4f19 | With this change alone |
|---|---|---|
| One RPC node, 11 s | 9.7 | 2.6 |
| Every node, 11 s | 18.5, 15.4, 15.4 | 3.5, 4.2, 3.0 |
| Every node, 30 s | 25.6 | 3.4 |

**What is left.** If a cut heals in the second or two after only the inbound end has closed the connection, the other end sees an ordinary hang-up, and leaves it to the peer exchange.
