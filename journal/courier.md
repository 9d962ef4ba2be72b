# The courier: when to pay, and whom to believe

All figures are from one 32-core machine that was busy with other networks; the load average is given.

## When an update is needed

A relayer that only offers the newest header is stuck as soon as its client cannot skip to the tip, and
an operator of forty links will not run something that pays on a timer. Options considered:

| Rule | Why not, or why |
|---|---|
| Update at every change of the set | The hub's set changes every epoch; nearly all of those updates buy nothing. |
| Update when the *worst* possible commit would fail | At a trust level of 2/3 almost any change qualifies, so it is the first rule again. |
| Update a margin ahead of the trust level | Saves a relayer a block or two of waiting, at the price of a number to tune and of updates never needed. |
| **Update when the tip's actual commit would fail** | Chosen. It is the stock client's own test, so it has an oracle. |

None of the three rejected was built. `decide` in `courier/need.go` is the chosen rule. A property test draws
histories with churn and absent signers, and requires that it pays exactly when CometBFT's `light.Verify`
refuses the skip, and for no header more than that takes. The last hop of a path is left to the relayer,
who would send its own anyway.

Two additions. The handoff header is delivered even when enough keys are shared for a skip to pass, since that
would depend on those few keys signing. It comes from the module's history and not from bisection, so one fetch
serves every link; the header itself must show a change of set, and bisection still finds it if the history
lies. And a client is refreshed at half its trusting period, later than Hermes's third, less up to a fifth
drawn by each courier so that rivals do not all pay.

Seen: with 40 links and the hub, each of two couriers sent 41 updates in the whole run, all of them L. The
first and last were confirmed 0.9 s apart, and the last link carried a packet 3.95 s after L+1 (load 90 to 220).
In `scenarios/couriers.toml` (load about 45) the sleeping link's client was updated four times in 100 s: for L,
for a 60% churn, and twice for age, the last two by one courier alone.

Rivals do both pay for L. Taking turns would halve that cost and put one courier's failure on the path
that we measure, so they race.

## Endpoints

An endpoint can serve a whole false chain, well formed and signed. Nothing in a single answer shows that, so
the courier keeps no belief that a later answer cannot replace, and uses the clients as its root of trust: a
tip that no path leads to is doubted, and its endpoint left. The tests use real second chains of the same name.

Found by thinking through those tests, not by a failure:

- A false tip *below* every client needs no path, and so was never doubted. It is now, if it is newer in time.
- Forty links each saying "next endpoint" of one bad tip could lead back to it. They now name the one to leave.
- A dead hub made its errands cycle through the chain's endpoints, hanging ones included, at 10 s each. The
  feed of headers now chooses for itself, and an endpoint that hung is avoided for a minute. Longer would
  risk being left with only liars.
- An endpoint that accepts a transaction and drops it would have cost two one-minute waits. A transaction is
  now offered to the next endpoint after 2 s.

## Wrong guesses

- *The chain's own clients of its links are the relayers' business.* The first run of `scenarios/couriers.toml`
  failed: the courier kept the link's client of the chain alive while its relayer slept, and the client facing
  the other way expired, which lost the link just the same. Both are now kept, by the same code.
- *One failure is a lost race, and two are trouble.* In the demo a courier lost two steps of the handshake in a
  row and raised an alarm. Refusals are now reported only beyond the five that a handshake can account for.
- *A balance shows whether a courier paid.* ibc-go's test application takes no fees, so that check could not
  fail. The test counts the account's transactions.
- *The hub emits an event when it shares out rewards.* Not while no validator has served 24 epochs: all then
  goes silently to the community pool. Rehearsals now set that to one, and the test looks at a validator's rewards.

## Evidence

The application never sees the signatures in a block's evidence, and the hub ignores a mere report of a double
vote, so the courier reads blocks. It fetches headers twenty at a time, and only those blocks whose evidence
hash is not the empty one.

For a light-client attack the hub checks both headers against a state of its own client, which must be older
than the attack and trust the validators that CometBFT blamed. A client that is updated only when needed rarely
has such a state, so the header before the common height is inserted in the same transaction. The courier does
not also freeze the hub's client: that would cut the chain off from the very update that removes the attackers.

`TestAgainstTheRealHub` sees downtime, a double vote and such an attack each punished on the unmodified
provider, the last two with two couriers watching and one slash. It passed in 111 s (load about 80).
