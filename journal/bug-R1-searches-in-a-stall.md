# R1. In a stall, searches omitted a committed payment

**Found by** the internal test of answers, January 2027 (answers/4).

**How it showed.** A validator with a third of the power was killed just after a payment's block was decided, so no quorum vouched for that block. A full node said `catching up` in `/status`, and refused the balance.
But `tx_search` and `GetTxsEvent` for the recipient succeeded, with a total of 0, for as long as the stall lasted.

**Cause.** "How far can this node answer?" had two owners. Queries asked `Snapshot.Latest`, which refuses when the last block is stuck. Searches asked only for the standing `Current`, which the other validators' pulses gave, and then ended at the vouched height.

**Fix.** `Snapshot.Reaches(height)` is true of a vouched height, and otherwise as `Latest` is. Searches, queries of a later height and the SDK's blocks by height ask there, and lookups by hash and `/status` ask `Latest`.
So a search whose range ends at a vouched height is now answered by a node that is behind, as a query at that height always was. The stall's error says to ask at that height, which for searches had not always worked.

The internal test of the record (record/3) found that `GetTxsEvent` gave some of these refusals the status `Unknown` or `Internal`, since it judged the tip a second time to choose one. It now goes by the refusal itself, and says `Unavailable`.

**Tests.** `TestANodeAtTheTipOfAStalledChainRefusesASearchThatWouldOmitTheLastBlock` and `TestInAStallABlockThatIsNotVouchedForIsNeitherOmittedNorDenied`. Both failed before the fix.
The second was written first, and does not show this bug: with a sole validator there are no pulses, so the node is not `Current` and refused already.

**Cost.** None found. For the 3 s before a late block counts as a stall, searches still end at the vouched height, as `/status` does.
