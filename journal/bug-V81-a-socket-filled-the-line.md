# V81. One websocket filled the line for room

Found by an internal test of these fixes, 9 January 2027 (txs3/6 and 3). The fix of [V71](bug-V71-an-early-payment-blocks-a-websocket.md) had made it.

**How it showed.** During a payout of 8,000 down one socket, 18 of 20 other wallets were refused. With CometBFT's mempool, a vote also overtook its account's payment, and was refused.

**Cause.** A call that waited for room let the socket's next begin. So that had some 3,500 places in the line, and a vote needs none.

**Fix.** That part was undone. A call steps aside only for its predecessor.

**Test.** `TestASocketHasOnePlaceInTheLineForRoomAndKeepsItsOrder` fails without it.

**Cost.** That half of V71 is open again.
