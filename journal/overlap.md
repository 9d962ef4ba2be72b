# An overlap, so that light clients can skip the handoff

## The problem

A client that trusts the old set accepts no header above L until somebody gives it L. Couriers do that, but IBC Eureka's, Union's and many wasm clients take headers only from their own relayers, and those offer only the newest.
With no courier, three relayers that only skip and a trust level of 2/3, all three links of a rehearsal stuck.

A verifier counts a commit's signers at the powers that it trusts. A list that kept the five old validators at a power of 1, built by hand, took all three links across. That left open everything else: who pays, who punishes, and what seats of 1 do to a small set.

## The design

The overlap is added to a set on its way to CometBFT, and taken out of the votes and evidence that come back ([`Overlap.Beside`](../handoff/overlap.go), [the keeper's side](../x/changeover/internal/keeper/overlap.go)). No source knows of it, and it makes way while a later gate is armed. So the gate, shedding, holds and early seats did not change.

| Question | Chosen | Why, and what lost |
|---|---|---|
| Seats of 1 beside powers of 1 | Scale the new powers by a power of ten, to a total of 10¹² or more, and by over six times the seats | A fixed millionfold, as early seats have, lets a seat earn a turn within days in a small set. A set too large to scale (over about 10¹⁵) gets no overlap, since safety comes first. |
| A group with exactly two-thirds | A counterweight: one seat with twice the old seats' power, whose key is a hash | **No scale is enough.** Four of six equal validators and one old seat would be a quorum, so two of the six could fork, where it takes four. Summing over the three thirds shows that only a seat that never signs mends this. It is there only if the total is a multiple of three, and explorers show it as absent. |
| Old seats as proposers | They sit out the block after each change of members | The first guess was that a power of 1 never gets a turn. But each newcomer lowers the others' mean priority, and after about four of five are replaced the old seats are in front. With churn, and CometBFT's own code, they had 851 turns in 80,000 rounds without this rule, and none with it. Reading the true priorities lost: the module does not always know them. |
| Who is seated | All of L's set, but for the convicted | To seat only those who signed L would lose one that was restarting, for good. An absent seat costs a few bytes. |
| Pay | One seat's turn in each block, for a twentieth of that block's fees and inflation, by the old source's way of paying a bonus | Paying all in each block is 80 payments. A sampled block's pay from the community pool could be pumped with one large fee. Turns are equal, since a node costs the same at any stake. |
| An offence | Goes to the old source as of L, with the power of L. A courier takes a former provider's there. | Stake that has begun to unbond since L still answers. The scale of each height is on record, so a new validator is slashed on its own power. |
| A second handoff | Its overlap takes over the seats | To make the gate wait would hold an urgent plan up for weeks. To drop them would strand a client that is still below the first L. |
| Ending early | `MsgEndOverlap` | A `MsgCancel` that passed just after the swap would have ended the overlap by accident. |

## The newest commit lacks distant votes

With the old validators 100 ms away, 29 of the first 32 blocks' commits had all of them, and **the link stuck all the same.** For the newest block, `/commit` gives the precommits on which the node decided, and a distant seat's is never among those.
Our nodes now add those that have come since, and wait up to half a second after the decision for seats that were in the commit before ([`CommitRoute`](../node/internal/rpc/commit.go)). The same scenario then crossed in 2.2 s. No block waits: the fast proposer's wait for late precommits leaves these seats out.

A stock node has no such hook. A relayer that offers only its newest header can stick there if the old validators are all further away than the new quorum. With all five 100 ms away, one link of three stuck, in one run at 20 payments a second.
In another, on crowded cores, we read 43 commits from a new validator's stock node. **While each was the newest it had none of the five old precommits, and a block later it had all five.** No relayer was run that aims a block back.

We found no sound remedy in the module or the daemon:

| Option | Against it |
|---|---|
| Add the late votes to the stored commit | CometBFT saves it at the vote that completes the quorum, before it calls the application. The SDK's `start` gives nobody the block store or the RPC's routes. |
| Have the new validators precommit later | Every block would wait for the old seats, which the overlap promises not to do. Between a quorum of prevotes and the precommit, the application is called only on chains with vote extensions. |
| Give the old seats enough power to be needed | They could then stall the chain. |
| Have the daemon stand in front of `rpc.laddr`, as it does of a remote signer | It can be done with public interfaces, but only from the start, so for every stock node at all times. CometBFT would lose its clients' addresses, by which it keeps subscriptions. |

So the doctor and the guide say to aim one block back, or to read from a standard or a fast node. A proxy that only such relayers use, and that holds `/commit` until the next block, would serve a chain that has neither. It was not built.

## Measured

Single runs on three shared cores. "Enough" is the share of commits after L+2 with over two-thirds of the old power.

| Run | Links | Enough | Steal |
|---|---|---|---|
| Five old, one of them killed, so all four others must sign: fast nodes | 3 of 3 | 153 of 197 | 24% |
| Standard nodes | 3 of 3 | 106 of 108 | 3% |
| Stock nodes, at 10 payments a second and not 50, twice | 3 of 3 | 74 of 114, and 79 of 119 | 2%, 6% |
| Fast nodes with no overlap | 1 of 3 | | 11% |
| Four old, 100 ms away, fast nodes at 150 payments a second and a block each 0.28 s | 1 of 1 | 157 of 157 | 3% |
| The same at 600 a second, which saturated the cores and failed the audit's 60 s | 1 of 1, after 56 s | 87 of 147 | 2% |

**The stock runs failed the audit,** in 2.7 and 5.4: with no full node and no courier, every node had pruned L by the end. A third, with the full node that such a chain is told to keep, passed. At 50 payments a second, ten stock nodes saturated the three cores before the swap.
With `chain.full_node = true`, and otherwise as written, it passed on 20 cores at 17% steal: all three links crossed, and no packet was refunded.

In [`overlap.toml`](../lab/scenarios/overlap.toml) one old validator signed twice, and 5% of its stake was burnt. All were then killed. No gap between blocks in that run was over 0.99 s, and its slowest payment, at 1.57 s, came before the kill.
[`overlaps.toml`](../lab/scenarios/overlaps.toml) passed four handoffs, through every source, each within the last one's overlap.

## The cost, and the default

`BenchmarkCommit`, for 180 validators:

| | Alone | With 80 old seats |
|---|---|---|
| A commit, which each block holds | 19.2 KB | 27.4 to 27.7 KB |
| Checking it as a batch | 2.8 to 4.2 ms | 7.9 to 8.9 ms |
| Checking its precommits one by one | 11.3 to 13.3 ms | 11.3 to 19.1 ms, mostly 15 |

The batch grows by more than its 44%, which we have not explained. By arithmetic, a node spends about 15 ms more on a block: 160 more votes at 60 µs, and the commit. It stores 8.4 KB more, which is 0.7 GB a day at a block a second. It also gossips 44% more votes, and each relayer's header grows alike.

These are `crowd.toml` with `--set 'faults[3].at=handoff+55s'`, so that 64 old validators keep running, with and without `plan.overlap=10m`. They ran in turn on 32 cores with no steal, on 01dc699f with the changes of f12481d9 and b9d77973. All passed.

| | Without | With |
|---|---|---|
| The slowest payment, s | 14.9 / 9.9 / 7.5 | 13.9 / 8.3 / 13.7 |
| The median across the switch | 3.7 / 3.2 / 3.1 | 6.1 / 3.4 / 4.9 |
| Between blocks after the switch | 1.96 / 1.72 / 1.75 | 2.39 / 1.96 / 2.35 |
| A block, less 420 bytes for each transaction, KB | 19.5 / 19.5 / 20.6 | 26.7 / 24.9 / 27.6 |

So where CPU is short, a block takes a quarter longer. The slowest payment varies too much to rank the two.

**The default is off.** A large set pays for it in time. The overlap also pays 5% of the chain's income, keeps old keys online, multiplies every power that explorers show, and puts off `may_leave`, on which 0.3.0's guides wait. A chain whose links a courier serves gains nothing for that.
Where it is needed, it should outlast the slowest relayer's interval between updates, and is of no use beyond the trusting period.

## What it does not do

- It needs over two-thirds of the old power to keep running, for a client at that trust level. `status` says how much does.
- Whoever can change the set's members in every block keeps the seats out. Couriers still work.
- Scaling restarts the order of proposers among unequal powers, so an absent large validator may have one turn more, or fewer.
- With `skip_timeout_commit`, CometBFT hurries only once every seat has voted. An absent seat, or the counterweight, costs such a chain its `timeout_commit`.
- Eureka's relayer for Solana picks signatures by the new powers, and still needs L and L+1.
- A module that was the source has no payees, and a chain without x/distribution has no way to pay. Those seats go unpaid. The query of the stakers' share leaves the overlap's pay out.
