# V11. A slow clock hides a steady delay

This is open, and is what [V10](bug-V10-steady-delay.md)'s fix leaves. It takes two faults at once, and `TestASteadyDelayIsSeenThroughASlowClock` shows it.

A node whose clock is 10 s behind the validators', and whose blocks all come 10 s late from its start, sees blocks that come on time. It serves that state as the latest, unless a peer or a server proves a later block as it starts.
By reading, the same follows if such a delay begins later and it can reach no server, or begins while the chain's time stands still. The error is at most what the clocks are wrong by.

No rule that goes by blocks and the node's clock can tell this from a healthy node, since both see exactly the same. It takes a question that the validators sign, from every node and all the time.
Stock nodes would pass none on, so every node behind one would refuse for good. That was not built.
