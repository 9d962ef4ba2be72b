# Hermes falls behind a quick chain

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

`hermes-alone` failed check 3.2 at 3e66156, with fast nodes, on a machine of 4 cores. Packets 60 to 63 from a linked chain were received, and their
acknowledgements never went back. A run beside it with standard nodes passed, and so had an earlier one with fast nodes. [K13](bug-K13-hermes-alone.md) has the cure, which came later.

## The cause

Hermes asked for proofs at heights whose state the nodes had pruned: `height 1917: no such version`, and 30 more like it.

Each channel's worker takes one command every 200 ms (`worker/packet.rs`), and every block is a command. It proves at the height of the
block that it has reached, and not at the tip, even when it clears packets. So on a chain of more than five blocks a second it only ever falls further behind.
This one made seven or eight, and its nodes kept 200 states, which is what a rehearsal gives blocks of 100 ms, and what `init` writes.

| Seconds after Hermes woke | The worker's height | Behind the tip by about | What happened |
|---|---|---|---|
| 2 | 1839 | 5 | It clears the backlog, and then builds most of it again at 1840. That takes it 22 s. |
| 32 | 1880 | 150 | It sees 54 acknowledgements waiting, but they were written after its height. |
| 43 | 1915, 1916 | just under 200 | It delivers 50 of them. |
| 44 | 1917 | just over 200 | The proof for the last four is refused. |
| 44 to 88 | 1920 to 2120 | 200 to 310 | Six clearings find the four, and each fails five times in the same way. |
| 89 | | | The worker has seen 200 blocks with no event of its own, and ends. Only a new packet would start another, and the load is over. |

The tips are read off the run's progress lines, which are five seconds apart. The handoff plays no part: Hermes had crossed it by then.

## What it was not

| Suspect | What the log shows |
|---|---|
| Fast nodes' events, which are published late, and only for listeners | The event of 1917 came, since Hermes tried to prove it. Another channel's worker, with no queue, acted on block 1857 within about a second. |
| The index, the archive's search, or compressed answers | Every clearing from 1920 on pulled all four events. |
| Refusing relay transactions that are mostly redundant | Hermes's second copies were refused, rightly. All 285 packets were received, and nothing was ever sent for these four acknowledgements. |
| [The overlooked channel](hermes-overlooks-a-channel.md) | This channel had its worker from the start. |

We do not know why the first clearings were so slow. Fifty messages took 7 s to build, in either direction, and 2 s in the other Hermes beside it.
The machine also ran 26 processes, and read the record for the audit almost without a pause. Whether fast nodes answer Hermes more slowly than standard ones was not measured.

## Options

| Option | Verdict |
|---|---|
| A setting in Hermes | The 200 ms is fixed. A longer `clear_interval` only keeps a late worker alive for longer. |
| Keep more states in rehearsals with Hermes | It would very likely pass: 310 were needed at most. But the scenario would be easier than the one that failed, and than a node as `init` leaves it. |
| Run `hermes clear packets` here too | That proves at the tip, so it should work. It would also rescue a daemon that stuck by our fault, which is why we rejected it before. |
| Nodes keep more than `pruning-keep-recent` asks | Under load every 100 states take 0.3 GB, on every validator. No number is enough for a channel that is never idle. |
| Answer with a proof at a later height | It would not verify against the header that Hermes sends with it. |

So the scenario, the rehearsal's settings and the audit are unchanged, and the scenario can fail this way again on a slow machine.
[The limits of Hermes](../lab/interop/results.md#where-hermes-alone-is-not-enough) now tell its operators.
