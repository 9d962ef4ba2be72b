# V113. A websocket's broadcasts wait for minutes in a slow queue

**Fixed** as proposed below. A socket's unbroken run of waits for room counts as a vain wait after 16 s, so the calls behind it are answered at once. Its test is unmarked.
A mempool of the usual size no longer fills under overload, since [the door](one-door.md) refuses first.

**Found by** the internal test of the fixes for transactions, 9 January.

**How it shows.** With CometBFT's mempool full, and blocks of 5 s that took 10, a socket sent 200 payments. The last was answered after 99 s.

**Cause.** Each call finds room within its own 8 s, so none notes a vain wait. The deadline of [V103](bug-V103-no-bound-on-the-wait-for-a-check.md) runs from when a call is read, and not from when it came.

**A fix to try.** Nothing was built. Keep the start of a socket's unbroken run of calls that waited for room, and after some 40 s treat that as a vain wait.

**Test.** `TestASocketsCallsAreAnsweredWithinAMinuteWhileAMempoolDrainsSlowly` is marked.
