# J31. A join could leave a dead connection, and the peer then refused the node

**How it showed.** Found by an internal tester, who held up a joining node's handshake with one peer until the join had ended. That peer refused the node as a `duplicate ID` for 12 to 36 s.

**The cause.** A join has a switch of its own, under the node's key. A CometBFT switch that has stopped neither serves nor closes a connection whose handshake ends afterwards. The process goes on, so the socket stayed open.

**The fix.** The join's switch has a filter that refuses peers once it has stopped, and CometBFT closes what a filter refuses. It costs nothing.

**What is left.** CometBFT asks the filter a moment before it adds the peer. A stop within that moment can still leave a connection, which costs only time.

**The test** is `TestAJoinHangsUpOnAHandshakeThatEndsAfterIt`.
