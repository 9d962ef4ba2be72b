# Ready means counted

**Problem.** A node called itself `ready` once it was fit to send heartbeats. On Gaia a post handler failed all 94 of them, and under
attack a stranger kept them out of blocks for 100 s. Both times the gate stayed shut, every node said `ready`, and no log said otherwise.

| Option | Why, or why not |
|---|---|
| Leave it to `doctor`, which compares the node's word with the chain's | It did, and could only say "look in the log", which was silent. |
| Keep the stage, and add a reason | Whatever reads only the stage would go on being misled. |
| **A stage `uncounted`, with a reason** | Chosen. |

The query that tells a node its duty now also says whether the chain wants its heartbeat, and has one. The node looks for its own heartbeats in
each block that it executes, so it can tell one that failed, with the code and the message, from one that never arrived.

A key that is in no planned set leaves the node `ready`, with the reason beside it: most such nodes are sentries, and are meant to be.

The rehearsal records `uncounted` as ready. The audit starts the clock of promise 4 when a quorum is *fit*; if it waited for the chain to
count them, a chain that lost every heartbeat would pass.

Each reason is tested on the watch alone, and the query on the module. No test runs a whole node on a chain that fails its heartbeats.
