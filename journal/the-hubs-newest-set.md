# The hub's newest set

An internal review handed the chain to a validator with 1% of the hub, which had opted out before the vote. It had been alone in
the launch set. The hub queues its updates until the channel is open, and sends them only at its next epoch; the chain offered the
launch set as soon as the channel was proven. Rehearsals had epochs of 5 blocks, so the updates always won that race. At 90 they lost it.

## What can be known

The hub is stock, and says nothing while its set stays the same. So no packet can tell the chain that it is up to date.

| Idea | Why not |
|---|---|
| Wait for the first update | A hub whose set never changes sends none. The first of several is stale too, and a plan approved again has had its first long ago. |
| Wait an epoch's time | A relayer can withhold the packets for longer. |
| Prove each validator's entry on the hub | That shows who is in the set, but not that nobody else is. |
| Prove that the epoch counter has risen since the handshake | It always costs a wait, and the hub keeps its queue through an epoch if its client of the chain has expired. |
| Prove that nothing is on its way *now* | A hub that churns may always have something on its way. |

What we prove is that, at **one** header after the plan's approval, the consumer was launched, every packet sent has arrived,
and the queue held this, or nothing. Later updates do not undo the proof, and the courier keeps to its header while the packets
arrive, so churn cannot starve it. The proof lapses after `max_silence`, and the courier renews it. That replaced the bare header
with which it used to show that the hub was running.

## Wait for the queue, or carry it

The proof could ask for an empty queue, or bring the queue along and fold it in. Both are in the code, since a queue may not fit a
transaction: when all of 180 validators change in every epoch, 18 epochs fill the 128 KiB that a courier will carry. We measured
waiting by building with that limit at zero. Five hub validators that churn every 20 s, blocks of 1 s, one run each on a busy machine:

| | Epoch | From approval until the set is offered | Until L+1 |
|---|---|---|---|
| Wait | 90 | 77 s | 86 s |
| Carry | 90 | 11 s | 25 s |
| Nothing queued yet | 600 | 8 s | 17 s |

All three kept every promise. The last was meant to have a queue, but its channel opened just before the hub's first epoch.
On a real hub the wait is up to an hour, just after a vote that tells the old validators that they are done.

With the final code, `stale-set.toml` has a queue at both epochs. The set was offered 10 s after approval and L+1 came after 19 s at 90,
and 8 s and 17 s at 600, where the hub's next epoch was over nine minutes away.

A full queue makes a message of 260 KB. Folding its 2,849 smallest possible updates one at a time took 512 ms, and in one pass 4 ms.

## What surprised us

- **A wrong guess cost two proofs.** We believed that the key of a channel's next sequence to send differed between the hub's ibc-go and ours,
  and so proved a packet's commitment absent, and not merely acknowledged (0821b90; the runs above were made that way). It is the same in
  both, 10.1.1 and 10.7.0, and one proof of it does. Were a hub to move it, the proof would fail and the chain would wait.
- **ICS-23 cannot prove a key absent beside an empty value,** and on a hub where nobody has assigned a consumer key the queue's neighbour
  may be one: a registered reward denomination. The relayer already had a way round that, which the module now shares.
- **`second-thoughts.toml` has no queue.** Its handshake is over before the hub's first epoch, so it passed with the limit at zero
  and no wait. The runs above plan after an epoch, as do `stale-set.toml` and the test in `e2e/hub_newest_test.go`.
