# B113. With every node pruned, a late client could not cross (U25)

**Found by** a rehearsal of three handoffs on stock nodes with no full node, and listed as known by an internal review.

**Cause.** There were two. The search did not try the kept headers ([B111](bug-B111-a-search-that-stopped-at-a-gap.md)). And those are not enough: if a third of the old set leaves before L, as the guides allow, a client at Hermes's default trust level needs a header from in between, which nobody kept.

**Fix.** The module notes the hash of a block, a *bridge*, whenever a twentieth of the voting power has moved since the last one. It takes that header in `MsgKeepHandoff`, and keeps it for as long as it keeps the set. Couriers send those as they send handoffs' headers, and the search tries both kinds.

| Option | Why not, or why |
|---|---|
| Keep the header of every change | It always gives a path. But stake moves in most blocks of a busy chain, and a header of 150 validators is about 17 kB (calculated). |
| Take any header that a recorded set has signed | It needs no list. But a former set could then put a forged header in the state, for couriers to deliver. |
| Count only keys that leave | One that shrinks from 40% to 1% and falls silent stops a client too. |
| Add up each block's drift | A small stake that moves back and forth would cause bridges without end, which couriers pay for. |
| **Measure drift from the last bridge's set** | A bridge takes a twentieth of the stake. Any two sets between bridges differ by under a tenth, so a trust level of a third always has a path, and two-thirds has one if 77% signed each bridge. |

**Checked** once on real stock nodes: one of three validators left early, three handoffs followed, and the tools had only a node that had state-synced after them all. On 0.4.0, `export` and `name-clients` failed, and a courier left the client where it was. With the fix all three worked, and `export` went by a bridge and the three handoffs.

**What is left.** A header is kept only if a courier runs while some node has it: [B115](bug-B115-only-couriers-send-headers.md). Hermes does not read the module, so it needs a courier's update or a full node. Packets' events are in no state.

**Cost.** It changes consensus, within version 5, and needs no migration. The state has one more set, and each bridge's header for an unbonding period. A courier pays one transaction for each bridge. Bridges have no last resort, so they cannot use up a handoff's.

**Tests.** `TestSmallChangesOfTheSetAddUpToABridge`, `TestABridgesTrueHeaderIsKeptForAsLongAsItsSet`, `TestAHandoffsHeaderOutlastsItsBridge`, `TestABridgesHeaderIsKeptToo`, `TestABridgeIsNeededOnceATwentiethOfThePowerHasMoved`.
