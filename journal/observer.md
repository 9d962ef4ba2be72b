# Recording every block before it is pruned

**Problem.** The audit needs every block from genesis, but nodes may keep 100 blocks of 50 ms: five seconds. One ordinary
timeout on a paused node would leave a hole. Gaps between blocks are also measured here, and are of the same 50 ms.

**Choices.** Each was made on paper; no alternative was built.

- An archive node would be simplest, but the contract forbids any node that does not prune.
- Heights are dated by websocket events from all nodes, the first of which counts. Polling as exactly would take hundreds of
  requests a second for each node.
- Up to 64 heights are fetched at once, from the node furthest ahead. If it has not answered in half a second (or two
  blocks), the next is asked as well. That patience doubles, or a huge block would be requested from every node at once.
- The observer verifies each block only to know whether to ask again. The lie is recorded too.
- It dials nodes directly, not through the proxies: what a node signs while cut off is the evidence that matters most.

**Limit.** Every node reports every vote that it sees, and the subscription cannot be narrowed to its own. So votes are
taken from at most 24 nodes. In a larger network, a double vote is recorded only if each of the two reaches one of those
nodes first, or a commit, or evidence. [That has since been mended](before-full-size.md).
