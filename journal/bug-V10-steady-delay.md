# V10. A delay that never varied was taken for a clock that is ahead

**How it showed.** By reasoning about [V4](bug-V4-slow-clock.md)'s fix, and then in a test. A node whose blocks all came 10 s late, with neighbours no further on, served that state as the latest after 10 s.

**The cause.** To a node, a clock that is ahead looks just like a delay that never varies. It chose the clock unless something proved it behind, which is the mistake of [V3](bug-V3-cut-off-together.md) again.

**The fix.** It never takes the validators' time to be earlier than any of its `rpc_servers` has just told it or, if none has, than its own clock. The servers are asked for a commit anyway while a block is old, and
the time is read from that answer's headers. A node of ours tells the validators' time as it knows it, and any other server its own `Date`. Where a server stands in the network does not matter, so one behind the same slow link does no harm.
A server that lies can excuse only a delay that is steady, and only if no other answers. Validators who set their clocks back need no server's word, since the chain's time then stands still, which no delay brings about.

**What it costs.** A node whose clock is over 3 s ahead of the validators', and which has no server that knows better, refuses queries of the latest state until its clock is set. It says so in its log, and goes on
taking transactions and sending heartbeats. The same holds if the validators' clocks are the wrong ones. `Date` is in whole seconds, so a stock server may excuse one second too much.

**The tests** are `TestASteadyDelayIsNotTakenForAWrongClock`, `TestANodeThatStartsBehindASteadyDelayRefusesButFollows` and `TestANodeBlamesItsClockOnlyIfAServerTellsAnEarlierTime`.

[V11](bug-V11-slow-clock-and-delay.md) is what is left.
