# Rounds: block parts, and absent proposers

## Parts

Each peer pushes every part that it thinks we lack, so with eight a block comes about six times, is written to the consensus
log six times, and costs a system call for each 1,024 bytes at both ends. Fewer peers would cost robustness.

We wrap the peer that CometBFT's gossip sends to, and turn a part into an offer. The receiver asks one peer, and another
after 400 ms. Whether it has a part is judged from consensus's own state and never from a memory of having received it:
consensus drops a part that comes too early, and nobody sends one twice. A proposer still pushes, as does anyone for a small
part. The price is a round trip for each hop.

Rebuilding a block from the pool would save the last copy too, but a proposer nearly always has some payments that a peer
lacks, which costs the same round trip. Not built.

The same wrapper queues a peer's votes while a block executes. CometBFT would stop reading the connection, and with it
the pool's gossip.

### Offers that never come

Waiting 400 ms for each peer in turn let strangers queue up in front of the honest peer. Twenty-four identities that repeated every offer and sent nothing left the chain two blocks in a minute.

| Option | Against it |
|---|---|
| A reputation for each peer | Identities are free. Two dozen that earn trust and spend it in turn still cost 400 ms at every hop of every block. |
| One reputation for all strangers together, lost for a minute at the first miss | Written first. A stranger that always delivers after 399 ms never misses. |
| **Wait only for peers listed in `config.toml`; ask any other at once, and keep nothing** | A node with only discovered peers may fetch a part several times, as a stock node does |

A node also took "no part has come from a peer yet" to mean that it was the proposer, which one junk part undid. It now looks for its own signature on the proposal.

## Absent proposers

After a swap the largest validators propose first. If they are dead, the first height meets k absent proposers, the next k-1,
and so on. With stock timeouts round r costs 2.5 s + r s, so seven in a row are about 40 s, and the following heights as much
again. The target is 30 s for the slowest payment.

| Option | Against it |
|---|---|
| A shorter `timeout_propose` | A proposer that is merely busy loses its round, and the next block is larger |
| No growth with the round | A slow network might never decide |
| **An eighth of the timeout for a proposer that could have voted and did not** | One that has just come back may lose a turn |

Every round hears from over two-thirds of the power, and those keep their whole, growing timeout, so liveness rests on what
it did before. We also skip the wait after two-thirds have precommitted nothing. CometBFT lets its timer be replaced, but
the interface names a private type; a generic one can be given that type by inference.

At first "did not vote" meant the last commit. But a node that is still executing when the late votes come has only the first
two-thirds of them, and would hurry a third of all proposers just when it is overloaded. It now takes two heights without any vote.

| 16 new validators on one busy machine, the first five proposers killed at L | L to L+1 | Slowest payment |
|---|---|---|
| Stock timeouts, by arithmetic and not run | 23 s | |
| 100 a second | 4.6 s | 5.0 s |
| 250 a second, 100 ms round trips between all | 6.1 s | 7.2 s |
