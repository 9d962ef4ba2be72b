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

## What failed, and wrong guesses

- **A peer's vote passed its payments.** At first only small, verified payments joined the line, and the rest were checked at once. So a deposit could again pass its funding ([V172](bug-V172-a-batch-spends-before-its-funding.md)). A reading of the code found it, and no test had.
- **After each block the pool read the account of all that was parked.** Strangers could have made that 100,000 reads. It now goes by the block's own claims.
- **Tables for busy keys.** With a table of a key's multiples, a signature needs some 50 to 60 additions of points and no doubling. With gnark-crypto 0.18 an addition took 0.36 µs and the inversion 3.7, so that would be 22 to 27 µs, against libsecp256k1's 43.
  For two thirds of the payments it saves 10 to 13 µs on average. It needs 150 kB or more for each key, a new dependency, and a verifier of our own on which consensus would rest. It was not built.
- **Putting off checks while a proposal is voted on,** to spare their recheck. On the standard node about half of the transactions are checked twice, for 4 to 8% of its CPU. But the lock is idle during the votes, and the time after the commit is on every payment's path. It was not built.
- **That the pool would end much shorter.** Six files went, but parking needs bounds, withdrawal and expiry, which were spread over the peers' inboxes before. Its size is about as it was. The rest of it is gossip, proposals, settling and rechecks.

## A deposit and its funding

Governance has room of its own in a block, so in a backlog a proposal could get an earlier block than the payment that funds its deposit.
A relay cannot: it needs only its fee, which the committed state must cover.

A proposer now looks once through its payments for the address of each new signer of a proposal, a deposit or a `MsgSendPacket`. It brings those that came earlier into the block, or leaves the spender for a later one.
To make spenders wait for all earlier payments needs no search, but would hold every proposal up for a whole backlog. Payments can still pass each other in a backlog, as the manual says.
