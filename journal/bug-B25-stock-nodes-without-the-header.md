# B25. A state-synced stock node cannot bear evidence from before its snapshot

**Open.** It is what is left of [B22](bug-B22-old-evidence-at-the-handoff.md), which an internal review found in January 2027. An unmodified chain has it too, but a handoff makes state-synced validators usual.

**What happens,** outside the blocks from the arming to L:

- If validators with over two-thirds of the power have the header, they commit the evidence. Each node without it halts, and must be state-synced again. Before the handoff that delays it, and anyone who has seen one offence can do it again with a variant.
- If fewer have it, the others refuse their proposals until the evidence expires, so blocks are slower.
- A node without the header hangs up on a peer each time that it gossips the piece.

Our nodes drop such a piece once its key has been punished ([B27](bug-B27-a-second-offence-stayed-pending.md)), which ends the last two for them. The offender is punished in each case. The chain goes on, since a quorum has passed each block, but with less slack.

**Cause.** CometBFT's pool needs the header, an application cannot give it one, and a proposer cannot leave a pending piece out.

**Tried.** [Shortening the evidence window](evidence-without-history.md) leaves expired pieces pending, which can give a block that no syncing node accepts. What remains is to allow no evidence in blocks from a plan's approval until an unbonding period after the handoff. That needs every kind of node to report by transaction, which one with its own `start` cannot. And pieces that are never committed are gossiped for longer, so nodes would hang up more.

**Test.** `TestAStockNodeOutlivesEvidenceFromBeforeItJoined`, marked as expected to fail.
