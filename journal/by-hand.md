# A changeover by hand

**Problem.** Every changeover so far had been a rehearsal, which writes its own homes, genesis files and transactions. Nobody
had typed the commands. So someone who had written none of the code wrote the guides, and followed them: three validators to
three, with a hub and a linked chain started from their own command lines, and linked by Hermes.

The chain changed hands at the first attempt, and Hermes carried a packet afterwards untouched. The new validator who
opened the gate started its node 16 s before the old ones were told that they might leave. What was wrong was all at the edges.

## What tripped it

| Found | What | Now |
|---|---|---|
| By trying wrong flags | `join` or `start` in a truly empty folder wrote `app.toml` from the SDK's *flag* defaults: no gas price, so the node would not start, and the pruning that needs a terabyte. Every test had brought its own `app.toml`. | The daemon writes that file before the SDK can. |
| Writing the guide | A validator needs its key before it joins, so it runs `init`, which leaves an empty genesis file that `join` would keep. | One with neither coins nor validators is replaced. |
| Reading | A mistaken `--chain-rpc` left another chain's genesis file in the home, and the corrected command then failed too. | It is written only once the root of trust agrees with it. |
| By trying wrong flags | With a wrong address or hash, `join` tried again for ever, and a malformed hash was not noticed. | Flags are checked first. It gives up after `--wait`, and says which to check. |
| By trying wrong flags | The SDK's errors end in a line of its source, and none says what to do. | The daemon adds advice to the common ones. |
| By hand | The hub has no `query wait-tx`, so the guide could not learn the consumer's id. | It polls. |
| By hand | The launch was sent seconds before the vote ended, and nothing objected. That is the window for [a hijack](hijacked-channels.md). | `propose launch` warns. |
| Writing the guide | A page said to take the hub's client id from the proposal, which does not have it. | Two queries of one's own hub node. |
| By hand | In a stall, status lists everyone as signing, since it goes by the last block. | Not mended. The guide says where to look. |

Then one validator of the three was killed and its disk wiped, all but the key. It joined the stalled chain, and its
guard refused to sign, as it should with a third of the power in doubt. [The documented way out](../docs/reference/signing-guard.md#when-a-third-has-lost-its-sign-state) worked as written.

Giving up has a cost: a node whose RPC servers are down for 20 s as it first starts now exits. A supervisor starts it again, and
a person sees why. Rehearsals have no supervisor, and pass `--wait=0`.

## Keeping the guides true

The test runs each `sh` block as it stands in the Markdown, and fails if one is left over. For the blocks to be what a real
operator types, each part is played with its own `HOME` and its own loopback address, so no command needs `--home` or a port.
A block of ports for each node was the other way; it would have put four flags into every command.

Hermes's handshakes were most of the time: the network took 84 s to come up with one-second blocks, and about 35 s with
blocks of 0.3 to 0.4 s and quicker retries. The whole test takes about 90 s. Both figures are from a busy machine. It needs Hermes, which
is slow to build, and so is in `.ci/run` and not in `make test`.
