# V10. A delay that never varies is taken for a clock that is ahead

This is open, and is what [V4](bug-V4-slow-clock.md)'s fix leaves. It was found by reasoning, and `TestASteadyDelayIsNotTakenForAWrongClock` shows it.

To a node, a clock that is ahead looks just like a delay that never varies. It takes it for the clock only if the delay has held to within 250 ms for 10 s, half of its listed peers are promptly level with it,
and no peer or server proves a later block. A node behind a neighbour with such a link, which can reach no `rpc_servers`, is misled. To tell the two apart takes a question that the validators sign, from every node, and that was not tried.
