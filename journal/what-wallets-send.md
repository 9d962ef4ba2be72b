# What wallets really send

## The problem

Our figures came from equal payments: one fee, one gas limit, one denomination, no memo, and a recipient that exists. The benchmark also sent a hundred in a request.
It said 165 µs a payment, while a rehearsal of 0.3.0 cost 567 to 622. A profile showed one reason: a single IBC transfer takes a busy account off the pool's typed path until its queue is empty, and so does a fee unlike the last.
No wallet that estimates its gas pays one fee twice. So the quick path might be serving only our own load.

## The mix

[The scenarios' page](../lab/scenarios/README.md#a-varied-load) has the shares, and [`lab/internal/varied`](../lab/internal/varied/varied.go) is their one source. They are our guess at a payments chain. We had no real chain's traffic to fit them to.

| Choice | Why | What else was weighed |
|---|---|---|
| The mix has its own random numbers. | The same senders pay at the same moments with it and without, so the ratio of two runs is the cost of variety alone. A test holds that. | Drawing from the schedule's would have changed every old scenario's traffic. |
| The second denomination is 1,000 ordinary balances in the genesis file. | 0.3.0 reads that file, so later figures can be compared with it. Those accounts send about 70% of `surge.toml`. | A field of the population, which 0.3.0 would ignore. Vouchers from a link, which come late, and in amounts that depend on the relayers. |
| It adds no IBC transfers to a scenario. | `cross_chain` already draws their senders from the busiest. More would load the relayers and the linked chains too, and blur the ratio. The benchmark has none of its own, so there it adds 1%. | |
| No plain payment becomes a `MsgSend`. | That stores no record, and is cheaper than Larkspur's payment. It would flatter the ratio. | |
| It is refused with `--daemon`. | The rehearsal fits the rate to a team's block gas by trial, and a team's chain may forbid these messages. `load.messages` is for them. | |

Not varied: the denomination of fees, the signing mode, multisig and other kinds of key, fee grants, and timeout heights.

The audit treats these transactions as any others: each must succeed, and the replay on stock IAVL must give the same results, events and roots.
Its surveys also prove the sampled accounts' second balances and 32 first-time recipients', and it holds the second denomination's supply and escrows to the blocks.
