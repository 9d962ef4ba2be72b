# N3. Any peer could tell which node is a validator's

**How it showed.** A node answered anyone's ping with its distance from each validator, nearest first. A validator's own address came first.
The same unsigned distances counted from anyone, so one stranger could hide a delay ([V11](bug-V11-slow-clock-and-delay.md)), which had also undone [V15](bug-V15-each-others-time.md)'s fix.

**The fix.** Distances pass only between peers that have configured each other. The pings have moved from block sync's impossible blocks to the mux. Only a stock peer is still asked for such a block, since it knows no other question.

**The difficulty** is that most networks have no such path to a third of the power. A full node lists public nodes, which do not list it. A sentry lists its validator, and finds the rest by peer exchange.

| Option | What becomes of it |
|---|---|
| Strangers never count | Every validator behind sentries that use peer exchange is far for ever. |
| They count only for a node that lists nobody | The same, since those sentries list their validator. |
| They count unless some configured link is slow | One overloaded validator would silence its sentries. |
| Tell them one coarse distance | It is still a distance, and in a network that lists nobody there is none to begin from. |
| **They count unless configured peers offer a way to the validators, however slow** | Chosen. |

So there are two tables. One has distances, and travels in answers. The other has only what can be reached, and travels in questions, so that it comes as soon as blocks do, and not a slow round trip later.
A way is forgotten after 10 s and a distance after 20 s, so a node whose configured peers go turns to strangers before it is far.

A peer that is told no distances is told one number: 0 if the node is near, and otherwise how many nodes the word that it is far has passed through. `/status` already says as much. Three things needed that care:

- **A plain flag deadlocks.** All nodes start far, and those that go by each other's word would stay so. The count ends such a loop at 8.
- **The count must be the greatest that a node hears,** or one stranger that always says 1 would keep a network from starting.
- **A peer can take its word back,** so these are kept apart from the table, where the least distance lasts 20 s. A node that has just started says that it is near on a stranger's word, until its configured peer connects.

`TestNoWayOfListingPeersLeavesAHealthyNodeFar` tries 300 random networks of nine nodes and a lying stranger, with each link listed both ways, one way or not at all. Only the chosen design was built.

**What it costs.** Nodes that are each other's strangers, and list nobody who leads to the validators, now see no further than a node behind stock peers does. Before, honest strangers' distances covered them.
A node whose only configured way is over 4 s long refuses, though strangers may be quicker.

**Tests,** on real processes. Both fail at f060093. `TestOnlyAConfiguredPeerLearnsThatANodeIsAValidators`, and `TestStrangersCannotMakeNodesThatAreFarSeemNear`.

## The signing guard's question

After each start, the guard asked every peer for its key's last signature, by name.

**Fixed while blocks come.** The node then waits for its lease, which needs no witness, so it asks only persistent peers (`TestANodeNamesItsKeyToNoStrangerWhileBlocksCome`). Its signed calls are relayed as votes are, and give it away by their timing as those do.
A node with other peers waits until a block has been late for a second, so that they can answer.

**Open in a stall,** and whenever a block is late while the node withholds. A stranger may be the one node that saw the key's later signature, and a signed call does not ask it if the node has no warrant, or their clocks differ. Not to ask would risk a double-sign, so safety wins.
`TestANodeThatStartsInAStallNamesItsKeyToNoStranger` is marked.
