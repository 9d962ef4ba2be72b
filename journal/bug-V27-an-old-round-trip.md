# V27. A round trip from before a delay excused it

**How it showed.** Found by an internal tester of [V11](bug-V11-slow-clock-and-delay.md)'s fix. Two nodes with slow clocks and no servers were behind a delay of 5 to 6 s, with a stock peer beyond it.
They stayed near for over 30 s, put the delay down to their clocks, and once answered 4.8 s after the next block was made.

**The cause.** A stock peer's last round trip counted as new until the next answer came, which a delay puts off. And any distance lasts up to 20 s, while 10 s of late blocks were enough to blame the clock.

**The fix.** A stock peer's round trip is learned once, and fades like any other distance. A node blames its clock only once every link on its way has been timed since the late blocks' second span began.

**What it costs.** A node that has only stock peers asks them every 5 s, and they log a line each time. Its distance is up to a second longer, and it refuses if none has answered promptly for 20 s.
A node that is far along the way takes up to 15 s longer to answer again after its clock is set.

**The tests** are `TestAStockPeersAnswerFadesLikeAnyDistanceAndIsAskedForAgainInTime` and `TestADistanceFromBeforeADelayDoesNotExcuseIt`.
