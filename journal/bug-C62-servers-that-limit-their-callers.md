# C62. Behind a rate limit, a courier never delivers L

Found by the internal test of a new user's path, January 2027 (user/4).

**How it showed.** At five calls a second, a courier's polling used up the allowance: 6,706 of 7,624 calls were refused in one run, and L never arrived. `join` never ended, and `doctor` gave up at one 429.

**Cause.** Nothing knew of 429, and work of several calls began again after any refusal.

**Fix.** Every call to another's server passes `internal/pace`. After a 429 the process's calls to that server queue, at a rate that halves with each refused call and grows with each admitted one, and the refused call is sent again.
Of nine turns, vital work has six, ordinary work two and polling one. In the same script 13 of 163 calls were refused, and L was there at the first look, 3 s after the swap.

| Design | Why not |
|---|---|
| Retry each call, with no shared queue | Polls would still take most of what is admitted |
| A queue for each client | A courier dials one server several times, and the server counts them together |
| Strict priority | The poll is what finds L |
| Go to the next endpoint at a 429, as before | The next may be the one that is stuck, and the limited one the only good one |
| Halve the rate at every refusal | One kind of call that is always refused would bring all others down to one a second |
| Halve it only at a call's first refusal | Tried. 32 calls that are refused together count as one, their retries slowed nothing, and they ran out of tries. Each call may now slow the rate once, at any try |

A rescue asks for 32 proofs at once, which at three a second outlasts an endpoint's 10 s. So where no other endpoint is left to ask, time in the queue does not count, up to a minute.

At two calls a second in bursts of two, `status` took 4 s, `doctor` 8 s and `join` 12 s.

**Tests.** `TestWorkOfSeveralCallsGetsThroughAServerThatLimitsItsCallers` failed before. `internal/pace` is tested on a simulated clock, and `make links` runs a whole courier at five calls a second.

**Cost.** A server whose quota is used up costs 6 s once, where it failed at once. A limited endpoint keeps its turn beside a better one, and work is slower meanwhile. A server that says 503 for its limit, as nginx does by default, still counts as failing.
