# A backlog on four cores

**The problem** is [K15](bug-K15-backlog.md): `backlog.toml` needs about 37,000 messages in two minutes, and the aim is 500 a second. **That is missed on four cores, and K15 stays open.**

## Where the time went

Earlier work profiled the relayer and the linked chain. This time every process was measured, and the busiest was neither: **the rehearsal's own conductor took 0.79 of the four cores,** against 0.45 for the linked chain and 0.24 for the relayer.
While it waited for the drain it read the whole record again and again. Each reading hashed a relayer's 450 KB transaction, and scanned all its events, once for each of its 250 messages.

It now does each once. After a reading it rests ten times as long, up to 30 s, unless the chains show no transfer under way. It takes 0.14 to 0.18 of a core.
**That is a change of the instrument, and no gain of the product.** The checks and the drain's limit are the same.

## The floor

With that mended, a whole clearing takes about 390 core-seconds, nearly half of them in the chain's nine nodes. So four such cores allow about 380 messages a second, whatever the relayer does.
The linked chain's one thread takes about 1.7 ms for each message of either direction, which allows about 600. It had looked half idle, but in one sample of 17 s it ran for 7.8 and its threads waited for a core for 9.5.
An eighth of its time goes to writing results as JSON, probably for the rehearsal's observer.

## Runs

Each is one run, on 4 cores of a machine whose others were busy. All but the first left out the audit's replay.

| `backlog.toml` | Load | Messages a second | Best 30 s | Outcome |
|---|---|---|---|---|
| Before | About 200 | 231 | 306 | **Failed:** 8,446 findings under 3.2 |
| The conductor mended | 90 to 150 | 308 | 416 | Passed, after 119 s, so with no slack |
| And ten proofs to a request | About 200 | 308 | 417 | **Failed:** 523 findings; the last message came after 121 s |
| And planning while the last plan is sent | About 140 | 301 | 416 | **Failed:** 556 findings; after 123 s |

To leave cores to spare, an easier scenario had 1 + 1 validators and half the backlog. Both runs passed.

| | Load | Messages a second |
|---|---|---|
| The conductor mended | About 50 | 628 |
| And both changes of the relayer | About 12 | 738, and one transaction was reported as seen in no block, which was not traced |

## What was not kept

Proofs came at 200 a second, though they took 3% of the node that gave them, and each pass left a gap of about 9 s. Both looked like the limit. On four cores neither was.
Batched proofs (10ad4373) and planning ahead (1a1d8752) were taken back: the easier scenario's two runs were at loads too unlike to show a gain, and were not made for each change by itself.
They are the first thing to try where cores are plenty or an endpoint is far away. The relayer's tests were not run on either.
