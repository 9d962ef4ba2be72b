# B122. Seven packages' tests panicked if a handshake took a second (U74)

**Found by** [a sweep with pauses](bug-H9-tests-on-a-noisy-host.md), once in 350 runs.

**Cause.** CometBFT's `Connect2Switches` gives its handshake one second, and panics after that.

**Fix.** `testswitch.Connect` does the same over a pipe that has no deadlines.

| Option | Verdict |
|---|---|
| Dial over TCP | No. The transport's limits are fixed too, at 1 s to dial and 3 s to shake hands. |
| Dial until it works | No. A failed try is a peer that comes and goes, which the reactors under test would see. |
| Hand the switch a connection | **Chosen.** The method is private, so it takes `go:linkname`. If CometBFT renames it, the tests fail to link. |

**Results.** One test of `mux` ran 300 times, and was paused for up to 2 s after every 10 ms or so. It panicked 11 times before, and never after.

**Test.** `TestSwitchesConnectAfterTheHandshakesDeadline` panics with `Connect2Switches`.

**Left.** CometBFT's `MakeSwitch` finds a free port, closes it and listens on it again, and panics if another process took it meanwhile. We have not seen that.
