# A node that cannot check its clock goes by the latest that it has heard

**The problem.** A node dates its last block by the validators' signed times. If its clock is slow, and every block comes as late, an old block seems new. The node let its `rpc_servers` vote on the time, so that no one server could silence it.
That vote lost to one slow server, and lapsed with the servers ([V130](bug-V130-a-delay-that-could-be-seen.md)). Nodes also gave up their lead on each other's word, which needed a further patch ([V15](bug-V15-each-others-time.md)). 7b375c02 is the last release with the vote.

## The options

| Option | Outcome |
|---|---|
| Say "latest" only after a round trip to the validators, or with a clock that the kernel reports as synchronised | An internal review proposed it, and it was built. Unmodified nodes relay no round trip, and the virtual machine on which it ran reports `TIME_ERROR`. Beside a healthy unmodified validator, the node refused 15 of 15 requests, and would for good. That is every node of a chain that is adopting the library on such machines. |
| The same, with a setting that overrides it | Whoever met the refusal would turn the setting on, and have less protection than before. |
| The node's own clock alone | It is the least code, but opens the cases that servers had closed. |
| **The kernel or a round trip if there is one, and otherwise the latest time that anything has shown** | Chosen |

## The rule

A node with a synchronised clock, or a round trip to a third of the power, needs no server, and none can silence it.
A node with neither takes the time to be the latest that its clock, any block or any server has shown since it started, and takes none of that back. So one true clock among them is enough, and a wrong one can only make it refuse.
A validator that has heard no server waits for one of its precommits to come back in a block. That is a round trip which unmodified nodes do relay, though it is exact only to the pause between blocks.

A round trip alone never takes the time below the node's own clock, since distances are unsigned and one configured peer could forge them. That takes the servers too.

## What it costs

All of it falls on nodes with neither check, which go on taking transactions, and log why they refuse.

- One server with a fast clock silences such a node, even after that server has gone. We had twice refused that price. It is paid now since a synchronised node no longer pays it.
- Such a node refuses after its clock is stepped forward, until the clock is synchronised or the node restarts. With a fast clock it refuses until that is set.
- Such a validator refuses after a start, while its signer is down and no server answers.
- The kernel is asked once a second.

## What is left

A node that is no validator, with a slow and unsynchronised clock, behind unmodified peers, which has heard no true clock since it started. It receives what a healthy node does, by [V11's proof](bug-V11-slow-clock-and-delay.md#strangers-and-the-limit-that-remains), and a server that never answers changes nothing in that proof.
So the choice there is the first option's. The error is at most what the clock is slow by, where an unmodified node's has no bound. [The assumptions](../docs/trust.md#assumptions) say so.

The slow clocks of the tests are a model's, or servers' false times. No machine's clock was set, and the kernel's "synchronised" was played by a hook.
