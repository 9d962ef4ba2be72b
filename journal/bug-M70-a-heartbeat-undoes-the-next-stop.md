# M70. A heartbeat that was on its way undid the next stop's notice

**Found by** the internal test of holds and notices, 9 January (record5/6).

**How it showed.** A restarted validator was stopped again at once, and left with no notice. The next clean stop stalled the chain.

**Cause.** The node took its earlier notice for this stop's, though it had just sent the heartbeat that would undo it.

**Fix.** It waits for that heartbeat to land, and gives another notice.

**Test.** `TestAStopDoesNotRelyOnANoticeThatItsHeartbeatIsAboutToUndo`.

**Cost.** A block or two, within the stop's old limit.
