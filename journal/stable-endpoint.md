# The gateway stays with one node

**Problem.** A rehearsal's clients use one address for each chain while the nodes behind it are killed, paused, cut
off, lying, or replaced altogether. Hermes, CosmJS and light clients assume one node's view: a height that `/status`
gave can be queried next, and a transaction can follow the one just sent. At 50 ms a block, healthy nodes differ by a
block much of the time.

**Options.** Only the last was built; the others were rejected on paper.

| Option | Against it |
|---|---|
| Take nodes in turn | Heights go back and forth, and an account's second payment reaches a node before the first |
| Parse each request for its height, and route by that | Must know every RPC and gRPC method; does nothing for sequences |
| A session for each client | Clients open many connections, RPC and gRPC, and send no cookie |
| One primary for everybody, until it is unfit | One node bears all the queries |

After a change of primary, a reply of "height too high", or a status below one already given, is retried for up to 2 s.
Otherwise replies pass untouched. The price is real: in `rough.toml` the primary used 1.6 cores at a moment when two
other validators used 0.2 each (one reading, machine overloaded). Wallets therefore spread themselves over the
other nodes with the `X-Node` header. Relayers and watchers do not yet, and at the full size will have to.

**Fitness is relative.** A node is silent if its last answer is a second older than the newest of any node, and late
if it trails what two nodes had a second ago. Fixed timeouts would empty the pool whenever the machine is busy or the
chain stalls, which is when clients most need it.

**Staying with a node means staying with a liar.** So once a second the gateway asks all nodes for one header, and
benches those whose header is not their commit's ([U19](bug-U19-liars-outvoted-the-gateway.md)), and the minority of the rest. In a run where the primary began to lie, it was replaced within about a second.

**A wrong guess.** At first, being a second behind by one block was enough to lose the primacy. Under overload
(`rough.toml`, load average about 90 on 32 cores, blocks of 1,800 transactions) a block takes longer than that to execute,
and longest on the primary. It changed 20 times in 63 s, and each change made every wallet resend all it had.
One block is now allowed 5 s, and a wallet may keep a node that is one block behind.

**Websockets are closed, not moved.** A subscription moved quietly would lose events with nobody knowing.

**Another wrong guess.** Requests were given 10 to 30 s. After a 90 s stall, the next block held 4,886 transactions and its
results were 14 MB of JSON, which a node took 25 s to encode (load average 200). The load client never got past that
block. Timeouts are now 2 minutes, since probes find dead nodes anyway, and the node's own limit on a reply is a minute.
