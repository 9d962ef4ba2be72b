# V41. A stopped node brought back a payment that had got a code for its sequence

Found by an internal tester of [V34](bug-V34-refused-and-held-elsewhere.md)'s fix.

**How it showed.** A standard node said yes to two payments of one account in a stall, and was stopped. The chain went on with empty blocks. The wallet sent the second to another node, and got code 32.
The first node started, and both were saved. Promise 1.11 forbids that, and a stock node would have lost both.

**Cause.** What a stopped node held was dropped only if a block had taken something else, on the theory that a refusal needs a change of state. One for a sequence that is too high needs none.

**Fix.** After a stop a node brings back only the first that it held of each account. That one was valid on the chain's own state, with nothing before it.
This also covers a second payment that was refused because the first had emptied the account, whatever fills that again.

**Test.** `TestAStoppedNodeBringsBackNothingThatCountsOnAnother` failed before. The case itself now passes, with a start as either kind.

**Cost.** A stop loses an account's later yeses, if no peer took them, even on a quiet chain. [The node's page](../docs/reference/node.md) allows that.
An internal tester showed it at an upgrade's halt, where [V30](bug-V30-stopped-below-its-peers-start.md)'s fix had kept all five of one account's payments, and now one is saved.
They could be kept until a block is made without the node, since ours give no code while a block is overdue. But a stock node gives one then, and so may ours in a halt's first seconds, and the returning node cannot know of it.
That would bring back a wrong answer to save a yes that may be lost, so it was left.

**What was not done.** A standard node could give no code for a sequence that is too high, as [a fast one does](bug-F15-predecessor-in-the-log.md). But its yeses can be lost, so its clients do get ahead of the chain, and they recover by that code. Stock nodes would give it still.

**Limits.** The rest is V34's, and open: a node that was paused, cut off or restarted itself keeps all. And a node with a higher `minimum-gas-prices` refuses what another has accepted, stopped or not.
