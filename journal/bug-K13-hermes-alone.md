# K13. Hermes alone left acknowledgements undelivered (open)

**Open under default settings,** where `TestHermesKeepsUpWithAQuickChainByItself` is marked, and `make links` runs it. **A configuration avoids it,** which [the manual](../docs/reference/interop.md#configuring-hermes) prescribes and rehearsals use. The flaw is Hermes's, and one with its default settings still has it, on any chain.

## The root

By Hermes 1.11's `worker/packet.rs`, there were two, and one setting ruled both.

- **A worker only falls behind.** It sleeps 200 ms after each command. A block is one, and a block's packets are another. It proves at the block that it has reached, and so does a clearing by `clear_interval`.
- **A worker ends after five times `clear_interval` blocks with no packet,** and its queue goes with it. Only a later packet starts another. Rehearsals set the interval to 4 s of blocks, so that a dropped batch came back soon. With blocks of a second, a worker therefore ended after 20, which is what CI saw. Our own setting had made that 25 times as likely as Hermes's default does.

A third kind of command, which `POST /clear_packets` sends, has no height. It waits in the same queue, but then reads and proves at the tip. So a timer outside Hermes does the clearing, and the interval can be long enough that no worker ends.
With ten blocks a second a request is taken up half as often as it is made, so a packet waits about twice the timer's period, whatever the worker's lag.

| Option | Verdict |
|---|---|
| **A long `clear_interval`, and a timer on the REST call** | Chosen. It is still the daemon that crosses the handoff and sends every message. |
| Hermes's default interval of 100 | Workers live longer, but a late one still proves at pruned heights, and a dropped batch waits 100 blocks. |
| `mode = "pull"` | It misses no event when a websocket ends. But every block is still a command, and most operators push, so that is what we should test. Not run. |
| Our node sends Hermes fewer `NewBlock` events, or cancels its subscription now and then, which also clears at the tip | It would help a default Hermes, on our side of a link alone. But the node would be withholding events on a guess at who is asking. Not built. |
| Slower blocks | [Tried before](#fast-nodes-under-load), and no cure. |

**Cost.** An operator runs one more process, and if that stops nothing retries a packet. A worker's queue grows without bound while the chain makes over five blocks a second, and the dead `IbcEvents` in it take memory. That was not measured.

**Results.** `TestHermesKeepsUpWithAQuickChain` passes: all 21 packets settle, where 20 did not, and no proof is refused. `TestHermesDeliversAPacketWhoseEventItMissed` cuts Hermes's websocket for good before a packet is sent.
`hermes.test.js` passed with its 25 processes on three cores, of which the host withheld 14%. No worker ended.

## Before

[The journal](hermes-falls-behind.md) had read the first cause from Hermes's source and a log, but no test had shown it without our node.

`TestHermesKeepsUpWithAQuickChain` then did. It runs Hermes 1.11 between two of ibc-go's own test chains, which rest 50 ms after a block and keep 100 states, with a transfer every 20 blocks and no handoff.
Hermes asked for proofs at heights that were pruned, and 20 of 21 packets were still unsettled 30 s after the last.
With every state kept, no proof was refused, but the worker took 16 s for each 80 blocks, and 11 packets were still unsettled after 150 s. So keeping more states would not mend it.

The `hermes clear packets` of a rehearsal is for [another flaw](hermes-overlooks-a-channel.md), which `TestHermesDeliversWhatWasSentWhileItWasStopped` already meets on the same chains.

It is still not known whether our nodes made Hermes slower in the run that failed. A courier with rescue on needs no old state, and `hermes-alone` turns that off.

### Fast nodes under load

Blocks were kept 210 ms apart for Hermes's sake, but its worker takes five a second only while they hold no packets. With 800 transactions a second for two minutes, 8 of them packets, it took 1 to 1.6.
Within a minute it asked for states that were pruned. Both runs failed, with 125 and 73 of about 1,180 packets never received, and some 500 more not cleared.
One run with as many packets passed, on standard nodes with 40 transactions a second and blocks 0.51 s apart. That differs in more than the pace, so it does not clear the fast node's RPC.

**The quicker blocks are not the cause.** The same load then ran on f060093's fast nodes, once with each block time, on four cores. Of about 1,180 packets, 702 were left pending with a `block_time` of 500 ms, and 791 with 1 s.
Beside those, a7a03f58 with 1 s, and so blocks 0.21 s apart, left 199. All three failed. Why Hermes is slow beside a busy fast node is still open.

### On a crowded machine

`hermes.test.js` failed three times on 9 January 2027, each time while other networks crowded CI's 32 cores. In the second, every packet was received, and 166 of 309 were not cleared.
Hermes's workers were by then about 100 blocks behind. Its 94 broadcasts to the chain had taken 62 s in all, which is a block each, and 2.4 s at most. So no single call had held it up. Side by side under a lighter load, 29351465 and b7fdf4d0 each passed twice, and Hermes's broadcasts took as long on both. 0.2.0 was not run so.

It failed once more on 10 January 2027, at 7e967082, while the host withheld 32% of the CPU. Four packets of an ordered channel were never received. Hermes was over 20 blocks behind before the handoff, and its websocket ended when the old validators left. That channel's workers then stopped as idle, and no later packet woke them. The test had passed in the two runs before, at ede57a72 and a8ddf1c5. 0.3.0 was not run beside it.
