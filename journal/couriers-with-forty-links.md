# Couriers with forty links

**Problem.** [Rescue](rescue.md) had been rehearsed with six links at most. Larkspur has 40, and its full-size run can be paid for only once. So we ran
[all of its links, relayers and couriers](../lab/bench/scale/larkspur-links.toml) on one machine first, with nine validators and a fifth of the payments.

It passed, with none of 27,308 packets refunded. But payments that were in a block after 1.3 s were not *seen* there for 10.7 s. After the load had ended,
the idle chain still seemed to stop for 10 to 16 s, three times, while it was in fact making blocks. The couriers' requests timed out at the same moments.

## The cause

We first blamed the machine, which was saturated, and then the number of requests that watching takes. A dump of the node's goroutines during a stall showed
330 requests waiting for a turn, and both turns held by ibc-go's `ClientStates` query.

That query goes through every key under `clients/`, and so through every header that any client has stored. A courier asked it twice for each link, every 30 s, and all
at once: 328 times from four couriers. When one timed out it was asked again after 2 s. On a real chain with millions of stored headers, even one would outlast a courier's 10 s.

| Option | Verdict |
|---|---|
| Have operators name their `clients` | They already may. But the default has to work. |
| Share one listing among a courier's links | Not built. It is 82 times less, but still grows with every update of any client. |
| Find clients through the chain's connections | Not built. A client for IBC v2 has none. |
| **Read the count of clients, and then each by its number** | Built, in [`directory.go`](../internal/ibcclient/clientsof.go). A lookup costs the same however old the chain is. |

The courier remembers what it has read, and all its links share that. A new client is found at once. Old ones are read again, at ten a second at most, since an endpoint may have lied and an upgrade can
give a client another chain. So on a host of 3,000 clients such a change can go unseen for five minutes, where it was 30 s. A first reading there takes several calls, each of which goes on from the last.

## Two smaller things

- A courier polled each of its 41 chains for new blocks ten times a second, though it looks for abandoned packets only once a second. It no longer does. That is about 400 of its 1,000 requests a second, by arithmetic. Its CPU
  went from 0.28 of a core to 0.26, which on that machine shows nothing.
- A rehearsal sent all its couriers to the public gateway, and so to one validator's node. Couriers that rescue now get a gateway for every 40 links that they watch, as relayers get one for every four of them. No smaller scenario changes.

## What the second run showed

No reading of blocks stalled as before, and a dump showed no such query. But the machine was busier still, at a load average of 220, and a stock linked chain of one validator stopped for 10 s. The slowest payment waited 17.6 s,
and we stopped the run. Its timings say nothing. [The run at a tenth](full-size.md#two-cores-are-too-few) was to be the check, and failed before it could be. **So no run with 40 links has yet been finished with this mend.**

An internal review then found that a lying endpoint could fill a courier's memory with clients of chains whose names were megabytes long. Names longer than CometBFT allows are no longer kept.
