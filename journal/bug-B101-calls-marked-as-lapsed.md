# B101. A stranger marked validators' calls as lapsed, and no quorum was heard

**Found by** an internal review of 0.4.0, on real nodes with a peer that had no key.

**How it showed.** The peer passed each signed call from one sentry to the others, with the unsigned field `lapsed` set. Its copy came first, was filed as lapsed, and kept the true one out. After a halt, each validator heard only itself, for as long as the peer stayed.

**Cause.** [G42's fix](bug-G42-a-failback-in-a-stall.md) passes a lapsed call on, so that its validator learns which time or warrant to go beyond. The mark was to keep such a call from counting on the way.

**Fix.** The field is gone. Safety never rested on it, since anyone could strip it. A call that is passed on again now counts like any other: for 5 s, at a node that has not heard it, if it was signed after that node's start. It is passed on only while its validator is asking, so that validator is there.

The review suggested letting an unmarked copy replace a marked one. That keeps a second state for each call, to protect a mark that protects nothing.

**The same mistake elsewhere,** from [the survey of every field](who-signs-each-field.md):

- A validator that lists no peers, and has dialled only stock nodes, goes by their heights in a stall. Any peer that connected and merely named the guard's channel ended that, for as long as it stayed. Now only peers that the node lists or has dialled count. That gives an attacker nothing: it could already keep guarded peers away, by filling the inbound places.
- A warrant's round could be written in two ways under one signature. A node that took its warrant back from a peer would not have known the second for a grant. Both now decode alike.
- While a node held the last block, it kept each next validator's first precommit at the height after, and dropped later copies. The vote's signature does not cover its extension, so a spoiled copy could take the true one's place. A false extension is now refused, and a copy with none has a place of its own.

**Tests.** These failed before: `TestNoFieldThatAStrangerAddsToACallKeepsItFromCounting`, the last check of `TestADialledStrangerWithoutAGuardDoesNotPutAnEndToTheRollCall`, `TestAWarrantHasOneFormWhoeverPassesItOn` and `TestASpoiledCopyDoesNotTakeThePlaceOfANextValidatorsPrecommit`. The last three were found by reading, and not shown on real nodes. In three runs of the review's script, blocks came after 6, 6 and 5 s, and after 6 s in its control.

**Cost.** None that was found. A node of 0.4.0 may still send the field, which is passed over.
