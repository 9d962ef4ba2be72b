# A proposer that is behind, or leaving

**The problem.** `consortium.toml` ran on 49 machines at 76aa2890, and a quarter of them lost 25 to 55% of their CPU to their hosts.
Heights 392, 432, 528, 640, 658, 667, 687 and 691 each took 3.0 to 4.6 s, where their neighbours took about one. Five ended in a second round, after the first proposer's whole timeout.
[A proposer that pulses is waited for](never-wait-for-the-dead.md), and the starved ones were alive: they were still executing earlier blocks.
Each such wait also made the next block two or three times as large, which put the same machines further behind.

## Passing over it

| Option | Verdict |
|---|---|
| A shorter `timeout_propose` for everyone | A proposer that is building a block may need what its operators chose, as for an oracle. |
| Go by the peer's `NewRoundStep` | It is unsigned, and only neighbours hear it. |
| Give up soon after this node is ready, if the proposer's pulse names an earlier height | With a quarter silent, the nil votes of the two quickest nodes lose a round. And no round ends before the slowest of a quorum is there, so passing over a proposer that is quicker than that gains nothing. |
| **The same, but from when a quorum has executed the last block** | Chosen. Validators [sign each outcome](vouched-height.md), so all nodes learn that at about the same time, and no message is new. |
| Leave a dead round at once, without its quorum of nil votes | CometBFT's timer allows it, and it would save the last exchange, which is 50 to 120 ms for each silent proposer. But the signing guard relies on a quorum's having opened every round ([G28](bug-G28-lost-rounds.md), [G94](bug-G94-the-memo-forgets-a-round.md)). Not built. |

The grace is an eighth of `timeout_propose`, at least 250 ms, plus the node's own slowest recent commit. That is about what it costs to pass over a proposer, so a wrong guess either way at most doubles the loss.
A proposer that has executed the last block keeps its whole time, and so does one that the quorum needs. Where stock validators leave vouching to the next block, nothing changes.
The same rule ends the wait for a dead proposer whose pulses had been uneven, and so were not missed for up to 4 s.

Four validators took 2,000 payments a second, with peaks of 4,000, and one of them ran for only 30 ms in each 200. The program of af1588f9 ran with the rule and without it, at the same time, on 16 quiet cores each. **That is one pair,** of 41 s.

| | Blocks | Gaps of over 1 s | The slowest payment | The slow validator's blocks |
|---|---|---|---|---|
| Without | 148 | 2 | 1.79 s | 4 |
| With | 159 | 0 | **1.24 s** | 1 |

A validator that is over two blocks behind also gives joining nodes an eighth of its usual upload. Before, one that was far enough behind took that for a stall, and gave them all of it.
The rule that quartered the upload for a late block is gone: it multiplied with [yielding](joining-far-apart.md#yielding), and serving took only 3 ms of a validator's CPU for a megabyte.

## Leaving

In two of [three runs of `surge.toml`](headroom.md), the slowest payment waited 1.4 and 2.1 s for a proposal while the joiners synced. An old validator stops in that stage. By the code, that could cost time in two ways.

- **It stopped pulsing before it stopped voting,** since its index and its mempool were saved in between. A vote after the pulse has stopped outranks that silence. So if the saving took over 600 ms, its next turn was waited for in whole, 2 s, or for a quarter of that if it had missed one height. It now pulses and vouches until CometBFT stops.
- **Its turn came before it was missed.** Among four validators at 220 ms a block, that is so three times in four, and costs up to 0.9 s. It now proposes first if its turn is within three blocks, for at most 1.5 s.

**Neither was seen to happen, and [the one such wait that we traced](the-tail-of-a-surge.md) had another cause.** In that run the saving took 30 ms, and the last turn 0.3 s. The order of the stop has no test of its own.

A last pulse that says goodbye would be simpler, but nodes on 0.3.0 would take its new text for a forgery.
