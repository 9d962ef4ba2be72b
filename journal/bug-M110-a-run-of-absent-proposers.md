# M110. A long run of absent proposers makes slow blocks after the handoff (open)

It is the price of [shedding only on notice](shedding-on-notice.md). Under 0.3.0's default such validators were passed over, or kept the gate shut ([M12](bug-M12-neighbours.md)).

**How it shows.** Over four new validators whose turns are adjacent never come. Once its patience ends the gate opens, and each costs a round. At CometBFT's default timeouts, five make gaps of 10 s or more for 80 s, which breaks 4.3. Eight made one block take 64 s, which breaks 4.1.
That recurs in each turn of the set, until they come or their source removes them. Our nodes, of either kind, [do not wait for a dead proposer](never-wait-for-the-dead.md): five cost L+1 5 to 7 s in [two rehearsals](shedding-on-notice.md#what-it-costs). By [extrapolation](bug-M12-neighbours.md) they break 4.3 at 15 to 25 in a row, or sooner if short of cores.

**Three promises conflict.** To wait for good breaks 4.4. To pass them over lets under a third of the stake fork the chain ([N5](bug-N5-22-percent-can-fork.md)). To seat them costs time alone, and what any CometBFT chain with that set would lose.

**Ways out.** `status` names the missing during the wait. A plan may set a longer `patience`, or `shed_after`.

**Left to try.** [Two designs](shedding-on-notice.md#breaking-up-a-run-with-no-cost-in-safety) would break such runs up.

**Looked at again, for stock nodes, and not built.** The gate has only two moves, and each breaks a promise. So a fix must be in the seating, and must change the set after L+1, which 5.2 forbids. Three more designs were worked through on paper:

- *Take each absent validator out for one block, two blocks apart.* CometBFT files a returning key behind all others, so their turns spread. But each such block has a lower threshold for a fork, the run may come before the 2n blocks are over, and unequal powers shuffle into new runs.
- *Seat present newcomers early by default.* That is safe, and protects only the first three heights.
- *Shorter timers in the daemon.* CometBFT reads them with no lock, so they can only be set at the start. Without their rise from round to round, 15 in a row still take 60 s.

**A design that works in a simulation, and is not built.** Seat the *absent* early, with a power of 1 beside the scaled old set: four of them and one who is present in each block before the swap.
CometBFT gives each block's newcomers a priority of their own, and keeps their order through the swap. L+1 has the exact set, nobody is shed, and the old quorum hardly moves. So "a fix must change the set after L+1" was wrong.

These are the longest runs in 900 turns of CometBFT's own `ValidatorSet`, with 180 newcomers of which the first by address are absent. The program was not kept.

| Absent in a row | Early blocks | Equal powers of 1, 10 or 1,000, after 80 old validators | After 4 | Skewed powers, the largest absent |
|---|---|---|---|---|
| 8 | 2 | 4 | 4 | 5 |
| 15 | 4 | 4 | 4 | 5 |
| 40 | 10 | 4 | 4, but 8 with powers of 1 | 16 to 21 |

It needs early seats that last for several blocks, where the module, the audit and the model know of one. The gate would have to work out priorities, to know when that is enough.

**Test.** `TestAbsentProposersThatTheGateLetsThroughDisruptForAMinuteAtMost` is marked for "after its patience".
