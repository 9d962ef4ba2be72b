# K13. Hermes alone left acknowledgements undelivered (open)

**Open,** and the flaw is Hermes's. [The journal](hermes-falls-behind.md) had read that from its source and a log, but no test had shown it without our node.

`TestHermesKeepsUpWithAQuickChain` now does, and is marked as expected to fail. It runs Hermes 1.11 between two of ibc-go's own test chains, which rest 50 ms after a block and keep 100 states, with a transfer every 20 blocks and no handoff.
Hermes asked for proofs at heights that were pruned, and 20 of 21 packets were still unsettled 30 s after the last.
With every state kept, no proof was refused, but the worker took 16 s for each 80 blocks, and 11 packets were still unsettled after 150 s. So keeping more states would not mend it.

The `hermes clear packets` of a rehearsal is for [another flaw](hermes-overlooks-a-channel.md), which `TestHermesDeliversWhatWasSentWhileItWasStopped` already meets on the same chains.

It is still not known whether our nodes made Hermes slower in the run that failed. A courier with rescue on needs no old state, and `hermes-alone` turns that off.

## Fast nodes under load

Blocks were kept 210 ms apart for Hermes's sake, but its worker takes five a second only while they hold no packets. With 800 transactions a second for two minutes, 8 of them packets, it took 1 to 1.6.
Within a minute it asked for states that were pruned. Both runs failed, with 125 and 73 of about 1,180 packets never received, and some 500 more not cleared.
One run with as many packets passed, on standard nodes with 40 transactions a second and blocks 0.51 s apart. That differs in more than the pace, so it does not clear the fast node's RPC.

**The quicker blocks are not the cause.** The same load then ran on f060093's fast nodes, once with each block time, on four cores. Of about 1,180 packets, 702 were left pending with a `block_time` of 500 ms, and 791 with 1 s.
Beside those, a7a03f58 with 1 s, and so blocks 0.21 s apart, left 199. All three failed. Why Hermes is slow beside a busy fast node is still open.

## On a crowded machine

`hermes.test.js` failed three times on 9 January 2027, each time while other networks crowded CI's 32 cores. In the second, every packet was received, and 166 of 309 were not cleared.
Hermes's workers were by then about 100 blocks behind. Its 94 broadcasts to the chain had taken 62 s in all, which is a block each, and 2.4 s at most. So no single call had held it up. Side by side under a lighter load, 29351465 and b7fdf4d0 each passed twice, and Hermes's broadcasts took as long on both. 0.2.0 was not run so.

It failed once more on 10 January 2027, at 7e967082, while the host withheld 32% of the CPU. Four packets of an ordered channel were never received. Hermes was over 20 blocks behind before the handoff, and its websocket ended when the old validators left. That channel's workers then stopped as idle, and no later packet woke them. The test had passed in the two runs before, at ede57a72 and a8ddf1c5. 0.3.0 was not run beside it.
