# J23. Behind stock peers, an RPC server that was down kept a node from being ready

**How it showed.** A joiner lacked a packet's event, and its one running server said that it lacked it too. Alone, that server let it give up after `archive-patience`. Beside one that refused connections, it never did.

**Cause.** Since [J16](bug-J16-behind-stock-peers.md) the servers' denial counted only if they had all given it, because a node never asked again for what it had given up.

**Fix.** One server's denial lets the node become ready. If any other has not answered, the archive notes the span of missing sequences on each channel, in the same write. The node asks for those again after each `archive-patience`,
until it has them or every server has answered in one pass. It does so too where a peer's denial made it ready. Meanwhile a search that reaches into a span says `catching up`.

**A hole in it.** Only an empty search said so. One that found other packets passed them off as all, in a gap and also while the archive was first filled, and `@confio/relayer` goes on from that height and never looks back.
Now only a search that names one packet is answered then. `TestASearchIsNotAnsweredInPartWhileTheArchiveIsFilled` failed before, and so did the second test below, once it had a packet to find.

**Tests.** `TestAServerThatIsDownDoesNotKeepANodeFromGivingUpOnAPacket` failed before. In `TestANodeThatIsReadyGoesOnAskingAServerThatWasDown` the node restarts, and then gets a packet that only that server has.

**Cost.** While a dead server stays in `rpc_servers`, the node lists those channels' commitments every five minutes, and those searches fail. A relayer that searches by connection from the chain's start can use the node only once that server is taken out.
