# One pipeline for admission

## The problem

[Under what wallets really send](what-wallets-send.md), the slowest payment waited 12 to 36 s, in the wallet and in admission. A profile and the code gave two causes.

- **The typed check took every earlier transaction of an account to pay the same fee.** So a payment behind another fee, or behind an IBC transfer, needed the ante handler, and so did all behind that one. A busy account's queue never empties.
- **An early transaction slept unverified.** Its predecessor woke it, and it then queued for a core, was verified, and woke the next. A busy account could go no faster than one wake-up at a time.

Each had been patched where it first showed. There were seven ways in: typed, skimmed, in full, in a peer's run, in the ready line, as a follower, and read ahead. Clients' and peers' early transactions waited in different places.

The roofline, besides the signature, is a hash, a parse, two reads of the state and a dozen lookups: about 4 µs.

## The design

Every transaction becomes a *candidate*, and takes [the same four steps](../node/internal/mempool/pool/doc.go). 419817b1 has the old paths.

| Choice | Why | What else was weighed |
|---|---|---|
| The checker judges a transaction alone, and returns the balance. The pool keeps the sum of the waiting fees, for each account and denomination. | Only an addition is left for its turn, so all else can run at once and in any order. | Remembering that a lane's fees are equal, as a trial patch did. It mends IBC transfers, but no wallet that estimates its gas pays one fee twice. |
| The sum holds for what the ante handler admits too, where there is a checker. | The handler no longer has to be shown the typed payments before it. The sum also lasts across blocks and classes, which the check slots' state did not. | A sum for any application. One with its own handler may not take the declared fee from that balance. |
| Gas is reckoned for the whole balance, with room for the collector's to grow to 78 digits. | A balance costs gas by its digits ([V163](bug-V163-behind-a-cheaper-payment.md)), and this is the dearest case. The margin is 2,574 gas. Within it the ante handler decides. | |
| Any other message is decoded and validated, and then takes the checker too. The chain's own decorators run with no store. | If they pass without one, no earlier transaction can matter to them. If they ask for it they panic, and the ante handler runs. | A list of exempt messages, which a team would have to keep true. |
| Early ones are parked in the pool, verified. Whoever files one files those that waited for it. | No goroutine is woken between two of an account's transactions. | |
| What fails in another's time goes back to whoever left it. | A peer then pays the penalty for it, and the pool needs no second account of faults. | |
| On the standard node a listed peer's transactions all join the slot's line. | Its next are read while a block has the application. | Runs of thirty, which stopped at the lock. |
| Peers are asked for what they left out only after a gap of 200 ms. | An account's transactions take different ways, so short gaps are the rule. Each made every peer offer all that it had been spared. | |
| Trust in a listed peer stays, but only where there is no checker. | A chain with its own ante handler would pay that for every transaction of every peer. With a checker, a full check costs no more than the signature's. | Deleting it, for 60 lines. |

A peer may leave as many bytes with the pool as its inbox holds, and a decoded transaction counts ten times. A client's waits with its request, which [the door](one-door.md) bounds.

## What each part gained

`BenchmarkAdmission` on two crowded cores, with the signatures known, in µs of CPU. Old and new ran in turn, twice. Each row adds one thing to the first, so it shows one change by itself.

| Load | 419817b1 | Now | By what |
|---|---|---|---|
| Equal payments, in order | 14, 15 | 7, 13 | Within the noise |
| Unequal fees | 189, 197 | 6, 12 | The sum of fees |
| One in twenty is another message | 179, 157 | 11, 15 | The sum, and then the checker for that message |
| 200 at once, shuffled | 50, 31 | 30, 30 | Parking. It saves waiting, and little CPU: most of this is the goroutine and its stack. |
| All three | 461, 304 | 30, 32 | |

On real nodes, `bench-payments --varied --rate 1500` on two validators of two cores cost 782 µs before (14% steal) and 585 after (7%), once each. The slowest waited 3.2 s and 0.8.
The pool then had 124 µs of that: 72 for the signature, 12 for reading the trees, 5 for decoding other messages, 4 for settling, and the rest in small parts, with gossip.

On a quiet machine, 0.3.0 and 1cd40c69 ran in turn, three times. That commit also has the door, and the first changes to HTTP.

| Load | Slowest, s: 0.3.0 | 1cd40c69 | µs: 0.3.0 | 1cd40c69 |
|---|---|---|---|---|
| Two cores, 1,500 a second with a minute at 3,000 | 11.2, 2.0, 1.2 | **0.60, 0.44, 0.52** | 471, 364, 347 | 281, 288, 282 |
| `default-rate.toml` at 2,500 a second | 40, 8.7, 4.0 | **9.3, 3.8, 38.4** | 940, 801, 768 | 775, 666, 871 |

On the crowded machine the first of those loads cost 423 and 390 µs, and 413 and 443 with `--varied`, at 1 to 12% steal. So variety costs 1.0 to 1.15 times.
But the slowest there waited 9.8 and 12.3 s, and 2.6 and 10.2 s with `--varied`. Waits were mostly under a second, with one slump in a run.
In a fifth run, which was watched, the slump came as the host withheld 40% and each node's memory grew from 0.6 GB to 3. Its slowest waited 28 s.

## The standard node misses 2,500 a second

It sits at the edge of its capacity, with one core busy under the application's lock. In its best run a block came each second, and took 775 ms to execute and save, 130 for the votes, and about 90 to propose.
In a profile of two overloaded validators, a payment had the lock for about 230 µs in its block, 105 in its check, and 60 in rechecks. Two thirds of the rechecks were in the proposal, on every block's path.
All but a tenth of a check is the application's own ante handler. None of these ways to run that less was built, and [a later design](checks-by-precedent.md) made it cheaper instead:

| Design | By arithmetic | Why not |
|---|---|---|
| File a listed peer's payments unchecked, and check them only when proposing | 12% less time under the lock with two validators, and 19% with four | The proposal gets 3% slower, and far more so if the handler verifies signatures again. The block's path is as near its limit as the lock is. |
| Check on the block's state as soon as it is executed, while its results are saved | Most rechecks go, and 9% of a block's time | That state is not committed, and an application may change it, or its own memory, at the commit. |
| Put off checks while a proposal is voted on | Most rechecks go | The lock is idle during the votes, and a check in the proposal costs more than a recheck. |
| Recheck only each account's first | A few percent | It is not what `recheck = true` promises. |
| Check beside the block | All of it | That is the fast node. The standard one promises one call at a time. |

## What failed, and wrong guesses

- **A peer's vote passed its payments.** At first only small, verified payments joined the line, and the rest were checked at once. So a deposit could again pass its funding ([V172](bug-V172-a-batch-spends-before-its-funding.md)). A reading of the code found it, and no test had.
- **After each block the pool read the account of all that was parked.** Strangers could have made that 100,000 reads. It now goes by the block's own claims.
- **An early transaction of an account with nothing waiting cost a whole check** on the standard node, to see whether the application minds sequences. That was 8% of the time under the lock in overload. It is now asked once a block for each kind. The gain was not timed.
- **Tables for busy keys.** With a table of a key's multiples, a signature needs some 50 to 60 additions of points and no doubling. With gnark-crypto 0.18 an addition took 0.36 µs and the inversion 3.7, so that would be 22 to 27 µs, against libsecp256k1's 43.
  For two thirds of the payments it saves 10 to 13 µs on average. It needs 150 kB or more for each key, a new dependency, and a verifier of our own on which consensus would rest. It was not built.
- **That the pool would end much shorter.** Six files went, but parking needs bounds, withdrawal and expiry, which were spread over the peers' inboxes before. Its size is about as it was. The rest of it is gossip, proposals, settling and rechecks.

## A deposit and its funding

Governance has room of its own in a block, so in a backlog a proposal could get an earlier block than the payment that funds its deposit.
A relay cannot: it needs only its fee, which the committed state must cover.

A proposer now looks once through its payments for the address of each new signer of a proposal, a deposit or a `MsgSendPacket`. It brings those that came earlier into the block, or leaves the spender for a later one.
To make spenders wait for all earlier payments needs no search, but would hold every proposal up for a whole backlog. Payments can still pass each other in a backlog, as the manual says.
