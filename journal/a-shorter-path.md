# A shorter path

**The problem.** [The tracer](where-the-time-goes.md) gave a typical payment 560 ms in `surge.toml`, against a floor of 200, and the slowest 1.7 to 2.4 s.
The path had six message delays and 14 syncs in a row. The slowest payment had met the old set as it left, and joiners needed 5 to 7 s from the tip to `ready`.

## The runs

**These show delays, and not what a full load does.** They are `surge.toml` with its distances and faults, on four shared cores, at 100 payments a second, with 20 MB and one link:

```
changeover rehearse lab/scenarios/surge.toml --replay never --set load.rate=100 --set chain.accounts=20000 --set chain.state=20MB \
  --set load.before=12s --set load.after=62s --set links.chains=1 --set couriers.count=1 --set 'relayers[1].count=1'
```

They ran in this order. Each passed its audit. The later code, which is within a few commits of 7db5754f, also has other changes of that day, to the pool's door and to waiting clients, which should not show at this load.

| | 7db5754f | 419817b1 | 7db5754f | 419817b1 |
|---|---|---|---|---|
| Steal | 10% | 22% | 19% | 24% |
| A typical payment, ms | **573** | 659 | **578** | 697 |
| Of that, vouching | **6** | 95 | **7** | 95 |
| The chain's own slowest, s | **1.20** | 1.53 | **1.27** | 1.57 |
| Told to send again; sent again for want of an answer | 12; 3 | 18; 8 | 7; 0 | 20; 12 |
| From a joiner's start of CometBFT to `ready`, s | **1.6 to 2.2** | 5.1 to 6.1 | **2.0** | 5.0 to 5.5 |
| The hung validator's return to the tip, s | 11.5 | 9.3 | 6.2 | 12.9 |

The old code met more steal, which explains some of the slowest. Each change below has a row of its own, but for the syncs: these homes were in memory.

## Vouching beside the votes

A fast node has a block's outcome while the block is voted on, but signed it only after the decision. It now signs at once, and **the stage fell from 95 ms to 6.** With that change alone, at 29 to 36% steal, it fell from 106 to 24.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the signature travels | By the protocol that it had | In a vote extension it would hold up the precommit until the block had run, and take the application's extension. |
| What is signed | The outcome and the block's hash | The former text named only the height. A node that took a losing proposal's results for the decided block's, [as the SDK can](../x/changeover/wiring/rejection.go), would then have found a quorum for them. To sign only after precommitting is not enough, since those precommits may be of different rounds. |
| When the signatures count | Once `FinalizeBlock` has returned the very same | The early outcome is only a forecast, so a wrong one costs the old delay and no more. |
| How many blocks are open | The last decided one, and one proposal | With only the proposal, a stall at its height would leave the block before unserved for good. With every proposal, a node that came back to an earlier one would need signatures that peers had sent already. |

The app hash comes from the trees that [were prepared anyway](execution.md), and a store that has failed gives none. BaseApp shows nobody an optimistic execution, so that takes one private field. Without it, on IAVL, and on a standard node, outcomes are signed as before.
The cost is a second hash of each block's results. Nodes on 0.3.0 do not know the new text, and count as unmodified. The note on the disk is unchanged.

The answer is the sixth delay, and the gossip to the proposer the first. Neither can go while wallets are as far from nodes as nodes are from each other.

## Syncs

| Before each leaves | Was | Is |
|---|---|---|
| A proposal | The log; the sign state; the backup's draft; its folder | The sign state beside the draft; the folder |
| A prevote | The log; the block in `prevoted`; its folder; the sign state; the draft; its folder | The log; those four side by side; the backup's folder |
| A precommit | As a proposal | The log; the sign state beside the draft; the folder |
| In a row, by the code | 14 | **8** |

A sole validator with empty blocks, old and new side by side on one busy disk, went from proposing to deciding in a median of 28.4 and 27.1 ms, and then 29.0 and 25.1. The ninth deciles were 61 and 48, and 46 and 41.
**So the gain is small on a good disk.** We did not measure a slow one.

We had aimed at three to six, and stopped where an order that the guard relies on would have changed:

- **The backup's name beside the sign state** would save three. But a loss of power could then leave the backup ahead, which is how the guard knows a restored disk. After one cut, a whole set could say that it had lost its sign state.
- **The log beside the sign state** would save two. A precommit could then outlast the prevotes that it rests on. With vote extensions it cannot be cast again until those come back, and one of their signers may be dead.
- **A backup that is overwritten in place** would no longer tell a copy from itself.

## Leaving

A stopping node refused broadcasts while its `/status` still called it healthy. So when the old set left, a wallet went from one leaver to the next, and the reader of blocks lost its node with no warning.
The node now says `catching_up` first, which is what load balancers go by, and serves as usual for up to 2 s while broadcasts are under way. A busy node's stop takes that much longer.
To say so from the signal on would overlap with the notice. But a validator may stay for minutes after that, and a balancer with only old validators would have no node.

**We had thought that the node held the payment.** It refused in 52 ms, and on a starved host the wallet sent again after 1,430. The lab's wallet reads its answers in order, and its earlier payments were waiting for their block.
It also keeps to its node for as long as it has any pending, so the busiest still meet the refusal, 2 s later. That cost one 0.5 s in these runs. We left the wallet alone, since it is the instrument.
The node could take such payments and say that they may still take effect. That would hide the wait, and leave real wallets with an open outcome where they now have a clear one.

## From the tip to `ready`

Three of those seconds were block sync's, which waits that long before it asks for anything. A fast joiner skipped it only if blocks were 750 ms apart, from the time when consensus fetched them one by one.
The feeder has since made that needless, so the condition is gone, and the feeder keeps eight blocks ahead where it kept four. A standard node, and a chain with vote extensions, still wait.

The feeder asked only listed peers. A node that joins by seeds or `--chain-rpc` has none, and on a starved host it trailed a quick chain for a minute.
It now asks strangers that have proven a height, if no listed peer follows the chain. Their votes and parts pass the same screen as ever, and each peer answers for what it sent itself.

## A latest state 3.7 s old

[A review](internal-review-29.md) saw that, with `timeout_commit` at 700 ms. We went by the code, and not by its record. That has two ways to 3 s plus the chain's pace.

- **A node that had committed a block, and lacked the signatures on it,** served the one before until the *next* was 3 s overdue. That is needed only where the next block must vouch. Otherwise it now stops 3 s after the decision.
- **The next block may come sooner than the pace says,** as in a burst on fast nodes. No node can know that. Taking the difference off the 3 s would use up the margin for a clock that is 2 s fast, and could not cover a chain of slow blocks at all. That became [V178](bug-V178-a-chain-that-speeds-up.md), and was mended by waiting.

## What is left, and why

| | In these runs | |
|---|---|---|
| L's precommits | One more delay, or two for an old node | Those are [the receipts](the-last-block.md), which must follow the quorum. |
| L+1's dead round | 80 to 190 ms until the hung proposer's pulse had lapsed, and 120 for the exchange | It hung two blocks before its turn. A shorter lapse would cost live proposers their turns. Nil votes sent with the receipt would save 50 ms, and have a key precommit before its node had reached that height. |
| The wait for a proposal | 170 ms | Half of the time between blocks. With a validator hung, the next proposal followed its proposer's decision within 10 to 70 ms, but for the pause that a light load keeps. The wait for late precommits stays, or distant validators would be jailed. |
| A validator that wakes | It took 55 ms a block, on shared cores. One turn of its own came 0.4 s late. | It is bound by execution. It pulses from two blocks behind, and a live proposer is waited for. |
| The sync, at twice what the cap allows | **Not measured, and not changed** | The 17 s left out the replay, which cannot begin before the checkpoint is whole. A minute of that load is about 280,000 payments, or 10 s at [37 µs](joining-on-two-cores.md#the-floors). That is an estimate. |
