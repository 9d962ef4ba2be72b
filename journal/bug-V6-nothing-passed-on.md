# V6. A standard node passed nothing on at SIGTERM

**How it showed.** A payment that a peer had dropped went with the node that had accepted it, though that was stopped as the guide says. Only the fast mempool had `HandOn`.

**The fix.** Every mempool has it. The standard one sends all that it holds, and again after each block, since a full peer drops it each time. It stops when blocks have taken it all, when the next block is overdue, or after 8 s. [V46](bug-V46-one-late-block.md) has since made it wait longer.

**What it costs.** A standard node with transactions in its mempool takes a block or two longer to stop. What a peer refuses for all of those 8 s is still lost.

**The test** is `TestANodeThatIsStoppedPassesOnWhatItsClientsLeftWithIt`.

A review found that an open websocket could still call while the node waited, and so leave it a transaction that it would not hand on. Closing the RPC now ends the websockets (`TestAServerThatHasClosedTakesNoCallByAWebsocket`).
