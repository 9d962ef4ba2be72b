# Couriers as relayers of last resort

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

## The problem

At full size 6,045 of 35,324 packets were refunded and 8 ordered channels closed, because some relayers slept. The promises allow that, and users would call it downtime. A courier already has an account
on every chain. But one that relays everything pays for everything, races the relayers, and can be emptied by anyone who sends packets.

All figures are from one 32-core machine that was busy with other networks, at the load average given.

## When to step in

| Rule | Why not, or why |
|---|---|
| Carry what is near its deadline | Acknowledgements and timeouts have none, and with ten-minute timeouts a link would be silent for minutes. |
| Carry whatever has waited 5 s | A relayer that is merely busy would get a rival just when blocks are full. So would each courier. |
| Carry only if nobody has settled anything for 5 s | A stranger holds it off for ever, by relaying a packet of its own now and then. |
| **That last rule, and also whatever has waited six times as long, or a third of its life** | Chosen. |

The three that were rejected were not built. The rule is `vigil` in `internal/tool/relay/patience.go`, which reads only the lists of pending sequences and the destination's clock. A packet's contents are not searched for
until it has waited, so a healthy link costs no searches. A block counts as at most a second, since five seconds is less than one block of most real chains.

A courier that has taken a channel over still leaves each message alone for 2.5 s. Otherwise it could always beat a relayer that had come back, never see it at work, and pay for ever.

## Several couriers

The first version had each draw its wait from 5 to 8 s, and leave out what a simulation showed to be in the mempool. We expected the rest to be caught by ibc-go, which refuses a wholly redundant transaction.
**That was not enough.** In a test with three couriers, 73 messages were paid for where 63 were owed. We infer that two batches overlapped without being the same, and that each was simulated before the other was sent.

Now a courier that does not lead on a channel first sends its oldest message alone. Rivals choose the same one, so the second copy is wholly redundant, and is refused for nothing. The loser sees someone else's work and
stands back. That is a lock made of what every IBC chain has already, with no word between couriers. It costs one header and about two blocks for each takeover. If the message gets nowhere within 5 s, the rest go anyway, or one
bad packet would hold up all. The same test then paid for exactly 63, in eight runs of eight.

| `no-refunds.toml` | Load | Refunded | Rescued | Redundant messages | Every link carried a packet within |
|---|---|---|---|---|---|
| Without the lock | 50 to 70 | 0 of 14,512 | 10,183 | 14 | 8.1 s |
| With it | 70 to 130 | 0 of 14,496 | 10,278 | 15 | 8.3 s |

All 15 were from relayers that had just come back, and none from a courier.

With three healthy relayers on each link (`rival-relayers.toml`, load 55), couriers carried none of 5,219 packets.

At e1c2917, on 12 cores, both were run again. `no-refunds.toml` refunded none of 14,436, and every link had carried a packet within 7.4 s. In `rival-relayers.toml` couriers carried none of 5,147.

Check 6.9 was seen to fail in a real run, with a [planted bug](planted-bugs.md) that kept a courier from carrying acknowledgements.

Rescue is not cheap for each packet. In the first of those runs one courier sent 2,600 transactions, each with a header. Waiting longer would fill them better, but a leader that is quiet for 5 s looks like a dead one.

## What it may spend

A cap alone stops the loss and hands the stranger a switch: use it up, and honest packets expire. Nothing in a packet shows who is honest, so the aim was to make that dear.

| Option | Why not, or why |
|---|---|
| A cap for each channel or connection | A stranger opens more. The cap is for each chain that the operator has named. |
| Each sender may have half of what is left | Fourteen accounts, one after another, leave less than a packet's worth. |
| Release the budget steadily through the day | A handoff needs it all within minutes. |
| **Half for anyone, and a 250th of the rest for each sender** | Chosen. One sender cannot starve those who send a little, and it takes 250 to starve all. |
| **Three quarters only around a handoff** | Chosen too, so that it cannot be used up the day before. |

These were weighed and not measured. Only a transfer's sender is believed, since on other ports a stranger writes the data. Gas is counted when a transaction is signed, since only an endpoint could say that it came to nothing. One
that is offered again with the same sequence counts once. The count is in a file: an endpoint's index could be pruned, or lie.

The test floods a courier with 600 transfers over two connections, sends it a packet of 5 million gas, and restarts it. It adds up the gas in the chain's own blocks, and requires a new user's packet to arrive after each attack.
With the limit on a message's gas taken out it fails at 8.9 million where 3 is allowed, and with the file taken out at 26.2 million where 16.7 is.

Looking for other ways to drain one found three:

- Transfers over the provider's connection were carried without limit. They now share that link's budget.
- A stranger's client with a trusting period of seconds was refreshed without limit. That has a budget of its own.
- The guide says to fund a courier modestly, so a budget could exceed the balance, and leave nothing for the handoff's header. Packets now leave 20 million gas in the account.

## Not done

A stranger with 250 accounts can still use a day's budget. The operator is alerted, and the link is then as it was before rescue existed. A rehearsal gives its couriers gas for a day of its own load, so the default of
2,000 million has not been rehearsed. No run has had a link with blocks slower than a second; the rule for those is tested alone.
