# V79. A block that had waived its price taught a false one

Found by an internal test of these fixes, 9 January 2027 (txs3/1 and 7). The waiver of [V55](bug-V55-code-0-below-the-validators-price.md) had made it.

**How it showed.** After a rise, or a handoff to a dearer set, a node that gets no quotes gave code 0 at the old price. No block took that payment.

**Cause.** The node learnt from any client's transaction that was not overdue there. But it may have been overdue at another node, and near a handoff copies go out after 2 s.

**Fix.** It learns only from what a client brought before any peer did, and a block took within two blocks or 5 s. Near a handoff it learns nothing.

**Test.** `TestABlockShowsNoPriceIfItsProposerMayHaveWaivedThat` fails without it.

**Cost.** A node with no quotes answers with the block for longer after a handoff, and behind a backlog.

**Not built.** To waive prices only at some heights, and learn only at the others. That leaves no doubt, but halves the pace of a dearer set's backlog and of learning.

**What is left** is a case of [V75](bug-V75-a-price-with-no-way.md). Bytes that are sent to a second node just before their waiver still teach it, if that happens with proposers of over a third of the power.
