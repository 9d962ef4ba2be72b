# The twenty-second internal review: late changes, and the model of following

By one who wrote none of these changes. No Go code was changed.

## Tests, by reading only

| Change | Verdict |
|---|---|
| e0171a6e, the audit's 5.6 | **Stricter.** A removal had twice the drift as slack whenever anyone was withheld. Now it must be exact. Half of that slack is left where several are withheld and no step explains the set. |
| 0dc242b2, the same | **As strict.** It still demands one exact set, and the same one unless a seat is above the cap. Then it demands what cf83f265 gives, and would refuse the old result, which moved more than was removed. |
| ec5f5342, `newCaller` | **As strict.** It opens the connection until a call has gone directly, and fails if none does. The next call must still go directly at the first try. Only "a connection's first request goes directly" is gone, and that was the bug. |
| fbc2560f | It only adds a test, which requires both that the seat is withheld and that it comes back. |
| b1185f90 | It only adds two scenarios. |
| 843a10c8 | **As strict.** The old test holds the turnstile in the new way, with the same assertions. The new one shows that connections wait under their addresses, and not the order in which they are served. |

No mistake was found in the product changes of those commits, but for the second gap below. Three things are worth knowing:

- While one seat is above the cap, a removal can lift others above it too, as far as that one. The guide now says so.
- The audit caps a removal by key, and the chain by operator (7f97e2a3). A rehearsal with a removal during a change of keys could fail 5.6 wrongly. That has been mended since.
- The turnstile now looks at every waiting connection for each turn, under one lock. What that costs with over a thousand waiting was not measured here.

## The model

[`follow.pml`](../handoff/spec/README.md) has three new parts, with four properties and seven rules. Each property holds in every run, and fails without each of its rules.
Each failing run was read, to see that it fails for the reason meant. The whole search grew from 223,343 states to 1,540,297.
`make spec` took 90 s before and 86 s after, one run each on a shared machine: searches that are meant to fail are now compiled without optimisation.

**Two properties hold only by an assumption that no code enforces.** Each is removed like a rule, so `check.sh` prints its run. Both were found by reading and shown in the model. Neither was tried on the Go code then. [Both have been mended since](bug-follow-what-time-outdates.md).

- `UNUSED_KEY`. A stranger bonds another's public key and opts in. It unbonds, and the holder then registers that same key. If no set without the key has counted in that whole
  unbonding period, the entry has not lapsed, and the stranger has the holder's power until the holder opts in. The guide now warns of it.
  A mend would have entries proven again when a set follows one that is older than the trusting period.
- `NOT_HELD_BACK`. fbc2560f keeps a suspension only while an old heartbeat is *stored*. If that has expired, the suspension ends after a step, and another heartbeat from before the absence can land late and win the seat back.
  It takes a step shorter than a heartbeat's life, and the defaults are an hour and 20 s. A mend would keep each suspension until any heartbeat from before it has expired, unless a later one has come.

The first version of the absences held without its rule. Spin joins an `else` at the head of a loop's option with the loop's other options, so no block was ever made. Removing each rule is what showed it.

The cap is checked with the code's arithmetic on every starting set, and not along runs of steps. A model that hands out power up to the cap would only have restated its property.
