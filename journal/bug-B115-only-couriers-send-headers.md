# B115. On stock nodes, only couriers send a handoff's header to the chain

**Open.** It is what is left of [B113](bug-B113-no-way-across-on-pruned-nodes.md), which an internal review listed as U25.

**What happens.** Every node is a stock one, and no courier runs, nor does anyone send `MsgKeepHandoff`, until all have pruned L or joined after it. A client that is still below L then expires, unless it crosses in an overlap or somebody has an old disk. The same goes for a bridge, and the clients that need it. A courier that starts later shows `no_path`.

**Cause.** ABCI shows the module neither a header nor a commit, so a transaction must bring them, and validators' nodes have no account.

**Weighed, and not built.** Package `daemon` could send the header as a free transaction. But those are at most 1,000 bytes, with a flat charge and reserved room in every mempool and proposal, and a header of 150 validators is about 17 kB (calculated). Holding back pruning until the module has the header could fill a disk, and does nothing for a node that state-syncs.

**Test.** `TestALateClientCrossesAPrunedHandoffAtWhichNoCourierRan`, marked as expected to fail.
