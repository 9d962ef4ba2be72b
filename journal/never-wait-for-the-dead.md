# Never wait for the dead

## The problem

In `peak.toml` the two blocks after the handoff took 4.5 s of the slowest payment's 7. [Proposers were judged by their votes](rounds.md), and a new set has cast none.
So a dead one cost the pause, a quarter of `timeout_propose`, and two exchanges of votes. A standard node waited out every timeout.

The floor is one exchange of votes, since CometBFT leaves a round only on a quorum of them.

## Options

Only the chosen one was built. The others fail on paper.

| Signal | Against it |
|---|---|
| A closed connection | A paused machine closes none, and sentries hide it |
| Heartbeats on chain | They live for blocks, and the validator dies a block before its turn |
| Signatures on outcomes, or receipts for L | The first come no sooner than votes. Of the second, a third is gathered and no more. |
| The guard's calls | They are made and read on a tick that waits for consensus's lock, at 100 ms a hop |
| Every validator pulses all the time | 900 a second at 180 validators |
| **A pulse from whoever is among the next twelve proposers** | Chosen: about 65 a second in a set of any size, and twice that while a swap is armed |

A pulse costs a node with ten peers 60 µs, without the connections (`BenchmarkAPulse`). That makes 0.4% of a core, and 1.4% while a block is late and all of 180 pulse. No network of 180 was run.

- **The armed set pulses too.** CometBFT learns of the new set at L−1, which is when the scenario pauses one. That one would look just like a stock validator, who must be waited for. So the keys come from the module, blocks earlier.
- **A pulse promises the next.** Silence counts only against a promise, so stock validators are judged by votes as before.
- **Withholding.** A promise that passed through a stranger is none. A vote after the silence began outranks it, and so does the proposal. Whoever voted at the last height keeps a quarter of the timeout, and each gap lengthens the silence that is needed.
  What is left: listed peers that are the only way for a validator's pulses to a third of the power, though its block has another, can cut one turn to that quarter, or take a newcomer's first turn.
- **Strangers get no steady pulses.** At first they did, which [gave away whose node it is](bug-N3-distances.md). They get those of a late block, as they got its calls.
- **One exchange, and not two.** A precommit for no block is always safe, so it goes with the prevote. The round begins with the pause, and the first live proposer waits out what is left of that.
- **Split opinions.** With three of four alive, one vote for no block loses the round, but CometBFT would wait for the fourth. The silent now count towards the third that ends a round.
- **Short cores.** A proposer is allowed twice what the node's own commits have lately taken. One that pulses, and without whom there is no quorum, gets four timeouts, since giving up could only add a round. Only unit tests show these.

## What it gave

Three validators hand over to four, 100 ms apart, and one new one is paused at L−1. There are no links, and 19 processes share four cores of a busy machine. Each row is one run.

| | Payments a second | Block | L to L+1 | Median | Slowest |
|---|---|---|---|---|---|
| Before | 150 | 1.09 s | 0.81 s | 1.23 s | 2.16 s |
| With this and [no pause](no-pause-under-load.md) | 150 | 0.31 | 0.35 | 0.84 | 3.65, while unit tests took its cores |
| The same, with the cheaper lab and store | 300 | 0.24 | 0.29 | 0.52 | 1.60 |
| With [two more mends](no-pause-under-load.md#what-quick-blocks-broke) | 300 | 0.30 | 0.30 | 0.58 | 1.26 |
| Again, on a later commit | 300 | 0.24 | 0.28 | 0.52 | 1.02 |

The dead round takes 65 to 140 ms in the consensus logs, and a height that has one is some 50 to 100 ms longer than the rest.
In `surge.toml`, before those mends, each validator signed its two votes 11 ms apart. But the farthest signed them 0.6 s after the first, and L to L+1 took 1.6 s.
