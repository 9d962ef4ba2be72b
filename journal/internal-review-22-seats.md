# The twenty-second internal review: seating a key that should not be

The source `follow`, key rotation, the payroll, the signers query and module incumbents, reviewed by one who wrote none of them. Tests run the whole application in one process, unless it says otherwise.

## What broke

Each was seen to fail, and is mended.

| Attempt | Before | Now |
|---|---|---|
| The provider hands over to a list. Four strangers register its public keys in its x/staking, which asks for no proof of possession, and opt in. | **They took every seat,** with no forged header and next to no stake | `MsgProveSet` also proves staking's total power. A set that has less than 9/10 of that, or more than all, never counts, and raises the alarm. |
| The last good set is kept past the provider's unbonding period. A stranger registers a key that has been freed. | It put the largest validator out | A new claim to a key counts only against a set that is younger than the client's trusting period. It waits for one. |
| The same, with the keys of a set that had been refused | The strangers were seated | The same |
| One of five equal operators, under a cap of 1/5, keeps two seats by changing keys. Another is unseated. | **It had 40%,** enough to stall the chain alone | A removal caps operators, and not seats. It has 25%. |
| A fee in a token that payees may not receive | All other pay in that transfer was forfeited | A transfer that fails is tried token by token. So is the return of what is left over, which would have stayed in an account with no key. |
| Fees in ever more tokens | Each payee's record grew without bound, and blocks read and write it | It has at most 32. The others are paid, and not recorded. |
| An export at L, on the way from a long list to staking, and a restart at a much later height | The pay that waited was never paid | It is paid in any block between L and the switch. |

Two more were found by reading, and got their tests with the mend. An opt-in must now be of a bonded validator. And a key was known by its bytes alone, so on a provider that allows
both secp256k1 and SDK 0.55's secp256k1eth, a stranger could have registered the one as the other.

For the first row, three smaller mends were thought through, and not built. *Bonded records only:* a coin bonds one where places are free. *Tokens that match the header's power:* a list's powers can be 1,
and the unit differs between chains. *Any check at the opt-in:* a list's keys are public for weeks, so they can be bonded and opted in just before the handoff, as the test does.
The total is evidence and not proof: a list can match it by chance. [The guide](../docs/guides/follow.md#what-you-are-trusting) says so.

## What held, by a run

- Proofs by a stranger's client that bears the provider's name, and those proofs under the true client's id. A total from another header.
- Thirty seeds of 300 blocks with random opt-ins, changes of key, powers from 1 to 2^55, freezes, recoveries, evidence, new terms, cancellations and exports. No block failed or stalled.
  Nobody who was denied, barred or not running gained a seat, and two runs of each seed gave one app hash. Two seeds stay in the tests.
- Through absences, four amendments and four exports, each payee got what its blocks had earned, less rounding, and the payroll's account ended empty.
- On processes, f060093 with a paid list of ten in power upgrades on both kinds of node. Each balance afterwards is that before, plus what the signers query says was paid.
- The authors' own tests of stale and replayed proofs, another's tag, keys that are bound, convicted or the provider's, and rotation by one key or into another's.

## What held by reading only

- `Capped` and `Toward` cannot index past a set or divide by zero. Every offer passes `CheckSet`, so a key of another type is held and never sent.
- Module incumbents, a consumer's retirement, and that the signing infos never answer within a block.
- The two state machines. With a scheduled upgrade, x/upgrade stops either program on the wrong side of it. With `halt-height` nothing does: a node that swaps at another height gets another app hash, and stops at the next block.

## Left as it is

- With a remote signer, the payee and any node key that ever had a warrant can rotate, without the consensus key. The guide now says so.
- Every rotation is read in every block, for good. The members with a third of the power can each add one a day.
- The cap lifts small validators, so it can lower the stake that buys a third of the seats. The guide now says so.

## Tests

The refusal of a wrapped slashing module became a test that such modules see no stranger, which is as strict about the promise. The soak test's first rule, that no seat is ever above the cap,
contradicted the turnover. Its present ones, that none rises above it and that only a removal moves more than a step, are right.

This review changed three. The soak test now counts the cap by operator. By seat it failed after the mend, on two seeds: with three operators in four seats it demanded a quarter for each seat, and so half for one operator.
Its seeds and events are the same. The test of an unknown type of key compares the set's hash of it with the record's, and not with that of its bare bytes.
The laboratory's forged set keeps the true total, or it would be harmless unreported.
