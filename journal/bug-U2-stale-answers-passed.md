# U2. A node that came back could serve stale state, and 1.7 passed

**How it showed.** A node killed at height 30 came back with the chain at 86, called itself ready, gave its state as the newest and denied a saved payment. The audit passed.

**Cause.** A node was compared only with the highest height that it had itself reached.

**Fix.** Each of the three is held against the chain. A state is too old once the second block after it has been known for 10 s, if a fault stopped or cut off the node in that time, and otherwise for 30 s.
It goes by the second block because the first may be known only to nodes that then died. Being cut off is no excuse. Stock nodes are listed as unchecked.

**Tests.** `TestANodeThatComesBackMustReachTheChainBeforeAnswering`, `TestBeingCutOffIsNoExcuseForAnOldState`.

**Cost.** None. The limits are wider than the node's own few seconds, so that a busy machine raises no alarm. `lab/review` has the tighter ones.
