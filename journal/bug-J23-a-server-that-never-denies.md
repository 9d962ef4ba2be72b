# J23. Behind stock peers, an RPC server that is down keeps a node from being ready (open)

**How it shows.** A joiner lacks a packet's event, and its one running server says that it lacks it too. Alone, that server lets it give up after `archive-patience`. Beside one that refuses connections, it never does.
On a chain older than its unbonding period every joiner lacks some acknowledgement. It needs that no peer keeps an archive.

**Cause.** Since [J16](bug-J16-behind-stock-peers.md) the servers' denial counts only if they have all given it.

**Why it is open.** To count one server's denial is a change of one line. But the server that is down may be the only one with the event, and a node never asks again for what it has given up.
That would trade a wait for lost data. A cure must keep asking after the node is ready. Meanwhile, take the dead server out of `rpc_servers`.

**Test.** `TestAServerThatIsDownDoesNotKeepANodeFromGivingUpOnAPacket`, which is expected to fail.
