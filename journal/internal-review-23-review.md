# The twenty-third internal review: late changes

**This review was by reading.** It ran no test and no network, and mended nothing. It found no fork, loss or wrong answer.

## Found

- **The kernel's filter probably does nothing where Multipath TCP is enabled.** Go listens with it by default, and Linux's source says that such sockets take no `SO_ATTACH_FILTER`.
  The machine of K16's runs has `net.mptcp.enabled = 0`. Elsewhere a node would still refuse callers, at more cost, and `TestAShunnedAddressKeepsItsConnectionsAndOpensNoMoreForAWhile` would fail.
  This was not reproduced. `GODEBUG=multipathtcp=0` should avoid it.
- Clients behind one public proxy share an address, so a full and strained node ignores all their new connections for up to 5 s.

## Held by reading

- Configured, dialled and private peers are not metered. Nor, for a minute, is one that brought a needed vote. The filter drops only the packet that opens a connection. No run has had an honest public peer.
- A stopping node gives those still waiting an error, and no code.
- A heartbeat's gas is constant. Only true signatures are remembered, by key, text and signature. The outline's field numbers match the messages, and a genesis may have no gap in ids.
- A bystander's leisure ends at the swap. That nobody is late for L+1 in a large, busy set is not shown.
- No outcome of `follow`'s mends depends on the order of a map.
- The importer writes or copies what it keeps of a reused buffer before it returns.
- Load clients still count each wait from the payment's due time.

## Changed tests

The turnstile's two, the gossip's nap and the fixture of following are as strict as before. So is the test of a freed key, whose assertions are the same.
