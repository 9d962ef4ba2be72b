# Leaving a hub

## When to close the channel

The provider has no message for "the consumer has left". Reading it gives three ways to end, and all lead to the same
place: the consumer is *stopped*, and one unbonding period later *deleted*. Evidence and rewards are accepted until the
deletion. Downtime reports are not acted on after the stop.

| Option | Verdict |
|---|---|
| Leave the channel open until the changeover is settled | Evidence would live longer, but stake that unbonds at L is gone by then anyway. Meanwhile the hub's validators stay bound to a chain that they do not run, and someone pays to relay updates for weeks. |
| Answer the next update with an error | It stops the consumer, but looks like a fault, and leaves the channel open. |
| Close at L+1 | Cuts off downtime reports that are in flight. |
| **Close once the last payment and reports are answered, or after a day** | Chosen. The stop comes after L, so misbehaviour is punishable for at least an unbonding period from L. |

Against the real provider, a double vote from the hub's period was slashed and tombstoned after the consumer had been stopped.

## What is owed

The stock consumer pays from one account every so many blocks, and only while it is in power. So the last stretch would
never be sent, and a refund would sit there until it went to the next hub. Each link that is left gets an account of its own,
which is emptied towards its hub at the usual interval, for good. Every step that depends on the hub runs on a branch of the
state and is only logged if it fails: a hub must not be able to halt a chain that has left it.

## Knowing that the hub has gone

We had assumed that a dropped consumer sees its channel close. It does, but only at the deletion: three weeks late, at the
moment when nobody can be punished any more. So a courier proves the consumer's phase from the hub's store.

Silence cannot be read from updates either, since a hub whose set is steady sends none. The alarm goes by the age of the
newest header of the hub, and couriers bring one at half of `max_silence`: two small transactions a day. Waiting for the client
to expire would have needed no new term, and taken two weeks.

The alarm changes nothing. Falling back to staking by itself was considered and dropped: those nodes may be long gone, and
whoever can silence the couriers would get to choose the set.
