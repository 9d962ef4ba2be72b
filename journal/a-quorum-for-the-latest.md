# Only a quorum's word makes a state the latest

**The problem.** When no block came, a node called its state the latest if validators with a third of the power said that the next block was undecided. [V3](bug-V3-cut-off-together.md) chose that, so that nodes could answer in a stall.
A third blocks a quorum only if every member of it tells the truth, so the rule bore no liar. We had filed that under standbys ([G84](bug-G84-an-override-beside-a-running-holder.md)), and built reports between a key's homes to narrow it. It needs no standby.

**How we knew.** An internal review showed it in a unit test. `TestOneLiarAmongFourValidatorsMakesNoNodeCallAnOldStateTheLatest` shows it on processes: one validator is partitioned, and another votes with the majority while its key tells the first that no block is decided.
With the rule of 7b375c02, the partitioned node gave block 4 as the latest while the chain had block 7.

**Why it hid.** The node compared `3*power` with a total by hand in 22 places, and the same arithmetic proves two different things. `threshold` now names them.

| Function | Share | Liars that it bears |
|---|---|---|
| `Quorum` | Over two-thirds | Under a third |
| `OneHonest` | A third | Under a third, for a claim that one honest witness proves |
| `Veto` | A third | None |

## The options

| Option | Outcome |
|---|---|
| A third, less the largest speaker | It bears one liar, and not two small ones. |
| A quorum for everything that rested on the third | A node that restarted in a stall would take no transaction. A validator behind unmodified sentries would lose its servers' word, which widens [G67](bug-G67-a-long-outage-needs-the-override.md). Neither says anything of the latest state. |
| **A quorum for answers, and a third for the rest** | Chosen. The third's word is published as `stalled`, and a server is asked for that, where it was asked for a query of the latest state. |

The signing guard's third (`goneNoFurther`) stays a third. A quorum that had stayed up would not be stalled, so a larger share would free nobody. A liar there can free restored keys, but a fork then needs them and it to have a third of the power, which is [K7](bug-K7-restored-whole.md).
A lying server has no power at all, so [the guard has since stopped asking servers](what-no-node-can-do.md#k7).

## What it costs

One run each, with four validators on four shared cores, of a host that lost about a fifth of its time to steal. Two were paused between blocks.

| | Before | After |
|---|---|---|
| Queries of the latest state that were answered in the stall | 50 of 50 | 0 of 50 |
| From the quorum's return to the next answer | None was refused | 0.8 s |

- In a stall every node's `/status` says `catching_up`, so Hermes waits, and a health check on that takes every node out. Queries that name a height are answered. `TestTheToolsAndACourierWorkInAStall` runs `status`, the doctor, `export`, the live page and a courier that delivers L.
- An idle chain with no empty blocks is answered for only if over two-thirds of the power runs this node, where a third was enough.
- In a large set, validators with three-quarters of the power pulse about a late block, where half did. In a stall all do.
- A server on 0.3.0 and a node on this release do not give each other the third's word.

## What failed

After a slow commit, `/status` had waited for the other validators' signatures only while the node was at the tip, which its own third of the power showed. With a quorum it said `catching_up` at once, and `TestStatusWaitsForTheQuorumOnABlockThatWasSlowToCommit` failed. A third's word now keeps the caller waiting, and only a quorum's answers it.

At first the stage needed the quorum too. A validator that joined a stalled chain then never showed `ready`, and three tests of that failed. The stage says whether a node is fit to validate, so it goes by the third again, with `stalled` beside it. A liar can thus make a partitioned node show both, but not answer.
