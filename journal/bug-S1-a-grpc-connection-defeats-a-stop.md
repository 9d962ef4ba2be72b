# S1. One gRPC connection turned a stop into a crash, and lost a code 0

**Found by** the internal tests of transactions and of the record, January 2027 (transactions/1, record/1), and the design review (B1).

**How it showed.** With a gRPC call waiting, or only a TCP connection to that port, SIGTERM ended after 10 s with `Gave up waiting for a clean stop` and exit code 0. Nothing was handed on, so a payment that had code 0 was never committed.

**Cause.** The order of a stop was implicit in the `defer`s of four packages. The handing on came after the SDK's `GracefulStop`, which waits for every call, and only the handing on would have ended those.

**Fix.** `follower.stop`, in `node/stop.go`, is one list. Servers are closed by a deadline of 2 s. The wait for calls that are still running, and for a chain's own servers, comes after the handing on. A step that hangs makes the process exit with an error.
Broadcasts are now answered before the handing on, since one that got code 0 during it would be missing from what is handed on.

| Option | Why not |
|---|---|
| Follow `GracefulStop` with `Stop` | By gRPC's source, both first wait for connections that are in their handshake, for up to 120 s. So the node needs its own listener, to close them. |
| Close the stores at the deadline | A call that is still running would read a closed store. |

**Tests.** `TestAStopInAStallAnswersEveryInterfaceAndNoIdleConnectionHoldsItUp` and `TestANodeThatGivesUpOnACleanStopHasHandedOnAndSaysSoByItsExit`. Both fail at d4857e1e.

**Cost.** An idle connection adds 2 s to a stop. The node builds the gRPC and REST servers itself, so a new SDK's must be compared with `api/grpc.go` and `api/rest.go`.
A stop whose handing on finds no peer logs an error, and still exits with 0: all is on its disk, and that is how a whole network stops. A restart that the node itself decides on is still as abrupt as a crash.

**The script.** Since V114's fix a fast node gives no async code 0 in a stall, so record/1 fails its set-up. In a copy, `r0` has `broadcast-waits-for = "receipt"`, and only `r1` has a waiting wallet.
At d4857e1e that copy shows the cut call and the stop of 10 s, though not the lost payment. At 50e372cb it shows nothing. Its control passes on both. Each was run once.
