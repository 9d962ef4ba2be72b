# When a live check is excused

## The problem

Safety checks hold always. Live ones "need a connected quorum, and an honest relayer where one is involved", and
each excuse is a way for a broken run to pass. The rule chosen: **only an injected fault excuses, never what the
product says of itself.** A node that is merely slow, crashed or forever "catching up" is still counted as there.

## Outages

An outage is a time in which faults hold a third or more of the set that is deciding the next height. Three
definitions were weighed; none was a matter of measurement.

| An outage is | Why not |
|---|---|
| Whenever the faults say so | A liar often goes on voting. With a liar and one dead node, a healthy chain would be excused for the whole run. |
| That, within a gap between blocks | Partition all validators together and they go on making blocks, while no client can reach them. |
| That, within a gap between *saved payments* | Chosen. It is what a user sees. |

The promises excuse an outage only if it alone exceeds 60 s. So killing the new set for 55 s fails if recovery takes
6 s, and killing it for 65 s passes. That is odd, and it is what they say. An excused outage stops a payment's clock
and does not reset it: what it had waited before still counts.

## Ending early

The drain ends as soon as nothing is outstanding. But a link with its relayer asleep is excused, so nothing was
outstanding on it, and a run could have ended before the relayer woke and passed without ever testing it. A drain
that ends with a relayer asleep, or under a fault that was to be undone, now fails the run.

## Couriers

A relayer that only skips cannot cross L alone. If the scenario *kills* every courier, an honest party that the link
needs is missing, and it is excused until L lands. If the scenario *configures* none, it is not: that is the case
which shows that couriers are needed, and it must fail.

## A closing packet

2.1 wants a header no older than the end of load, and couriers pay for no update that isn't needed. With the last
packet sent a few seconds before the end, an idle client is behind through nobody's fault. The check stayed as it is,
and the rehearsal sends one more packet each way when the load ends.

## What a review found

- Any wipe of a third that overlapped a height excused that height for ever, even if those keys had never voted at
  it. Now the record must hold their votes from before the wipe.
- A bare "not found" passed 1.7 from any node that lacked the block. Now it must also say "pruned".
- Nodes were asked only before the load and after the drain, so one that had just come back with an old disk was
  judged by its status alone. Now each is asked for a balance and a saved transaction every second.
