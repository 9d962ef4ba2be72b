# A ninth review: the promises from outside, and a courier as a thief sees it

An internal review, by someone who had written none of the code. It covered what had just been added: rescue and its budgets, IBC v2, snapshot extensions, skipping ahead by changesets,
and the fast node's relay, timers and skimming. The reviewer also wrote the fixes, and nobody else has reviewed those.

## What is promised, and what checks it

Each scenario is in [`lab/review/scenarios`](../lab/review/scenarios). Both the audit and [the outside recorder](../lab/review/README.md) judge every run. Numbers are those of [the promises](../lab/audit/checks.md).

| Promise | Scenario | The recorder's rules | Left to the audit |
|---|---|---|---|
| A fault may cost time, but never a right answer | All | `one-block`, `quorum`, `chained`, `same-results`, `true-state`, `not-found` | 1.9, 1.10 |
| A node with an old or empty disk catches up before it answers, also one that skips ahead | `busy`, `skipping`, `contracts-on-old-disks` | `catches-up`, `fresh-state` | 5.1 |
| What was confirmed is not lost, and a refusal is final, also when payments are skimmed | `busy` | `saved-is-true`, `yes-is-saved`, `refusal-is-final`, `at-most-once`, `good-is-accepted` | |
| The relay and the shorter timers neither fork the chain nor stall it, with slow, dead and equivocating validators | `busy` | `one-block`, `waits` | 6.1 |
| The fast node's shortcut for payments gives the SDK's own results and events | `busy`, with mixed nodes | `same-results`, and the new `same-events` | 1.9 |
| A node has every contract before it votes or answers | `contracts-on-old-disks`, `skipping` | `same-results`, `same-events` | 6.4 |
| A packet of either version of IBC settles once, and is received only in time | `rescued` | The new `packet-once` and `packet-in-time` | The other chain's end, and escrow |
| A working courier counts as a relayer, though it is killed | `rescued` | | 6.9 |
| A stranger can neither drain a courier nor starve others | None: [read instead](#a-courier-as-a-thief-sees-it) | | |

Each new rule catches a lie that is planted in a real record. The recorder now writes a long answer only once, since under load every node gives the same megabyte for a block.

## The runs

Fifteen runs, on a machine of 32 cores whose load was between 13 and 94. **All passed both judges, and none lost a payment.** Each cell has the slowest wait of the recorder's own wallets, for each run.

| Scenario | Fast | Standard | Mixed |
|---|---|---|---|
| `busy` | 8.5 s, 13.3 s | 15.8 s | 12.8 s |
| `contracts-on-old-disks` | 12.5 s | 11.7 s | 12.2 s |
| `rescued` | 3.3 s, 1.7 s | 3.9 s | 3.8 s, 3.7 s |
| `skipping` | 17.0 s | 21.1 s | 19.0 s |

A scenario that passes may have missed its mark, so the logs were read too. Two were made harder after their first run.

- In every run of `busy` two nodes skipped ahead, and in every run of `skipping` three. One of those came back to a chain that had stalled for want of its vote.
- At a steady 300 transactions a second, the pause hardly shrank. With bursts of 1,200, 73 of 225 blocks of fast nodes came within 0.7 s, and the quickest in 0.45 s.
- In the run of `skipping` with fast nodes, the second kill came after the skip. It is now 2 s earlier, and in both later runs struck between the changesets and the contracts' code.
- In `rescued`, couriers carried 1,400 to 1,500 of about 1,900 packets, and at most 4 messages in a run were redundant. Between 1 and 22 packets were refunded, and in four runs of five the ordered channel closed.
  Nobody relays there for 15 s, and some packets live for only 20 s, so 3.8 excuses that.
- Nothing shows from outside whether a payment was skimmed. That it happened is inferred from the traffic.

The first run of `rescued` with fast and with mixed nodes came before the fixes below. No stranger attacks a courier in any of them.

A node that skips gives up the blocks that it had, even within a `min-retain-blocks` of 400. [The node's page](../docs/reference/node.md) says that up to 1,000 is not taken as a wish for history, and the audit passed it.

```
make review SCENARIOS="$(echo lab/review/scenarios/{busy,contracts-on-old-disks,rescued,skipping}.toml)"    # about 45 minutes
```

## A courier as a thief sees it

| | What a stranger could do | The fix | Test |
|---|---|---|---|
| 1 | **Drain the account, with no budget in the way.** Updates for churn had none, "since no stranger can cause them". But a client with a trust level of 1 can skip no header, so at each change of the set the courier bought it every header since the last, for up to 31 such clients. | Every update of an unnamed client whose level is above 2/3 comes out of the budget for refreshes. | `TestUpdatesOfAClientThatMayNotSkipHaveALimit` |
| 2 | **Use up everybody's shares with a few accounts.** On a channel over such a client, headers went ahead of a packet in transactions of their own, which were charged to no sender. | The senders whose packets wait share their cost. | `TestHeadersThatGoAheadAreChargedToThoseWhoNeedThem` |
| 3 | **Hold a channel to one message a pass,** by sending many packets and relaying the oldest in each block. It won every claim, so no courier ever led, and honest packets behind it expired. A slow relayer would do the same by accident. | A rival is left the rest only while it settles 100 overdue messages in two patiences. | `TestATrickleCannotHoldBackWhatIsOverdue` |
| 4 | **Stop all rescue for 23 hours, with one account.** It could spend half of the day's gas around the handoff, which is twice the limit that holds afterwards. Honest traffic could too. | The two periods have an account each, which together stay within the day's gas. | `TestWhatOneSenderTakesInAHandoffLeavesOthersTheirDay` |
| 5 | **Leave nothing for the handoff's header.** Packets spare the last 20 million gas in the account, but refreshes of a stranger's client could take 100 million. | Refreshes spare the last 5 million. | `TestRefreshesLeaveEnoughInTheAccountForAHandoff` |

Each test failed without its fix. It shows the mechanism, on real chains for 1 and 2; the harm in bold is reasoned from that.

For 3, a plain limit on how long a courier stands back would have been simpler. But then, in any backlog that outlasts the limit, the second courier would join the first and both would pay. Hence a pace.

A restart does not reset a budget: each bill is on disk before its transaction is signed, and nothing that a stranger sends reaches the file's name or can make it unreadable.

### What a thief can still do

These were found by reading, and not tried.

- A share is checked before a transaction, which may then overshoot it. With packets as dear as is allowed, about 65 accounts use up an ordinary day's reserve, and not 250. A strict check would refuse honest senders wherever a header is large.
- A batch that fails in its block is paid for, and charged to all of its senders alike. A stranger can bring that about with deadlines that fall between the simulation and the block.
- Two couriers that have rationed different senders begin with different messages, so both win their claims, and may pay for one batch twice. Each stays within its budget.
- Relaying 100 of its own overdue packets in every ten seconds still holds a courier off. That costs the stranger more, within minutes, than using up the budget does.
- Thirty-one clients of a stranger's each get the handoff's header, which can cost more than is kept in the account. Naming `clients` stops that.

## Two tests that had been replaced

**`TestAJoinerTakesNoStateThatLacksAnExtension`: its replacements were stricter in most ways, and had lost two things.** They execute the contracts and compare app hashes, where it only read a file. But the one with a peer
that has no such extension ran on stock IAVL alone, and ended at the refusal. The old test had a joiner on the chunked store, which the swarm could have served, and required it to finish once a whole peer appeared.
Both are back under the old name, on both stores. The product passed at once. Only the old requirement that the swarm be refused is gone, as it should be: the swarm now carries extensions.

**`lab/interop/verifiers.test.js`: strict.** Its first pattern was never committed, so the two cannot be compared. The present one was checked against the crates' source. Each of its two wordings comes only from
`Verdict::NotEnoughTrust`, so no other failure matches, and `tallied=0` also requires that none of the trusted power signed. An accepted skip fails it, and the same test requires the same client to accept the export.
It was read, and not run again.
