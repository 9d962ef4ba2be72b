# What "yes" means, who goes first, and when "not found" is true

[The second review](internal-review-2.md) left three findings open. Each is mended here, with a test that was seen to fail without the fix.

## 6. An accepted payment died with the old set

"Yes" meant that one peer had the payment, and an old node's peer is often another old node.

| Option | Against it |
|---|---|
| Every peer logs what it confirms | No log helps nodes that never return |
| Old nodes stop accepting near L | Refusals, or waits, just where there must be none |
| Wait for a new node from the plan's approval | The new set may be syncing for an hour, or never come |
| Route each payment to the nearest new node, by hop counts | A liar draws all the routes to itself |
| **From arming, wait for word that a new validator holds it** | While no new node can be reached, answers wait for a block or for `share-wait` |

These were weighed, and only the last was built. Arming is late enough that over two-thirds of the new set claim to be ready, and at least 3 s before L.

The chain gives each node an *era*: the id of the latest changeover whose set has it. It also names the era that is sure to last. Every message of the pool
carries the sender's era, so an ordinary "have" from a new validator is the confirmation, and costs nothing more. A number, and not a flag,
because nodes a block apart disagree on who is new, and on a route one handoff's new set is the next one's old.

Nodes that will not last pass such word on to each other, 8 bytes a payment, and at once to whoever pushed it to them. They push to two new validators
*besides* the usual three keepers, so a peer that falsely claims to last displaces nobody. A liar can still confirm and drop, as it always could.
A new validator logs what it gets from an old node. (At first it logged only what was pushed, though it vouched for what it pulled too.)

**Cut off together before arming.** The third review cut two old nodes off while the new set was syncing, and killed the old set at L. The pair never
heard of arming. They said yes for 6 s, which lost 34 payments, and then refused 145 good ones from their stale state. A node whose block is overdue, and
which cannot explain that (see 8), now gives an error for either answer. That leaves the seconds before it is overdue. Two ways to close them were weighed:

| Option | Against it |
|---|---|
| While a plan waits, say yes only after the next block | Every answer takes up to a block, for as long as the new set syncs, and a client that waits for each gets one payment a block |
| Wait for all three keepers, or else the next block | Peers that are catching up confirm nothing, so during a sync it comes to the same. A group of four defeats it. |

Both make everyone feel the changeover, to save payments that were never reported as saved, when two faults coincide. We stated the limit instead, and [later closed it](a-third-holds-it.md).

**The rehearsal's load still resends.** A wallet that never did would fail 4.1 whenever both holders are wiped, which nobody can prevent. One that
resent late would add its patience to the slowest wait. So that wallet is a test of its own, `TestNoFaultOfTheOldSetLosesAnAcceptedPayment`
(`make faults`): the old set is cut off together, and then killed. With the eras ignored, it loses a payment, while the load saves all of its own.

## 7. A flood held everyone up

| Order | Against it |
|---|---|
| By fee for each byte | The flood paid, and honest wallets all pay the least |
| Fair queuing on a virtual clock | Once the clock reaches the first of 150 large transactions from 150 accounts, all are ahead of every newcomer |
| Least bytes for the account first, alone | The busiest honest account goes last after every stall, and its wait is the figure that matters |
| **Half by that, a quarter to the oldest small payments, a quarter to the oldest** | A flood still gets a quarter of each block |

The first three were reasoned, not run. The first try called 2 KB small, and 20,000 accounts with 2,000 bytes each then held the busy accounts up for the whole
test; the line is now at 1 KB. Below it, a flood from that many accounts cannot be told from users.

It also counted bytes alone. The third review showed that where gas is limited, one account's 200 small transactions, each asking for a whole block's,
kept everyone out for 200 blocks. A transaction now weighs its larger share of a block.

The ranking is done only by a proposer with more than a block waiting: 18 ms for a pool of 90,000. Shedding a flood from a full pool would break "yes",
so it is refused earlier instead.

## 8. Two starved nodes took each other for the tip

Peers' heights cannot settle it: the fresh ones were each other's, and a pair that is cut off has no others. Votes cannot either, since none is
cast in a stall, and old ones show only where validators once were. But the block after next needs over two-thirds of its set. If a third
of that set is no further on *now*, the node lacks at most the newest block.

So when a block is late, each node asks its peers four times a second how long ago each validator was known to be waiting: a byte for each. Ages
count from the question and are rounded up, so neither a slow link nor a circle makes word younger. It is unsigned: a liar can fool only a node that
is already behind, as with heights. While blocks come, nothing is sent. The price: with under a third of the power in reach, wallets get an error.

## Result

The reviewer's recorder and scenarios, unchanged, once each, on a busy machine.

| Scenario | At 315f91e | Now |
|---|---|---|
| Flood | Slowest wait 51.0 s, and failed 4.3 | 15.3 s, of which the stall is 14; passed |
| Stall and crash | 1 accepted and lost; 3 empty searches | Neither, though a node again answered from a state 12.8 s old |
| Cut, then killed | Kept | Kept |

What it costs, also one run each:

- **At 1,500 a second**, 2 + 2 validators: the slowest wait was 2.27 s before the plan and 2.28 s across the switch, at 1.8 cores, and none was refused.
  The earlier code was not run beside it. `never-ready` and `there-and-back` refused none either.
- **With the whole new set dead for 20 s at L**, at 300 a second, old nodes can say yes to nobody, so part of the backlog waits in the wallets and not in
  the pools. The slowest wait was 28.3 s, against 27.7 s beside it with the eras ignored. At the full rate the difference may be larger; it was not measured.
- **The last of CometBFT's 16 channels.** Another protocol must share one.
