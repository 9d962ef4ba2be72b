# Internal review 31: the tests that changed with the door, the pipeline and the overlap

A reader who wrote none of it compared the tests, scenarios, marks, audit and manual with those of 419817b1, on 10 January 2027. It was a reading of the diff. Only the tests that it added or changed, and Hermes's on a quick chain, were run.

## Not accepted, and mended

| What | Why | Now |
|---|---|---|
| [K13](bug-K13-hermes-alone.md) was closed | Only a setting and a timer avoid it | Its row is back. The former test is marked again, with Hermes's defaults, and 20 of 21 packets stay unsettled. `make links` runs it. |
| [C91](bug-C91-one-stuck-endpoint.md) was closed | The courier now warns, but the packets still wait | Its row is back, narrowed, with a marked test. |
| The manual allowed an older latest state | A weaker promise is no fix | It is [V178](bug-V178-a-chain-that-speeds-up.md), with a row and a marked test. |
| `TestASocketHasOnePlaceInTheLineForRoomAndKeepsItsOrder` was deleted | The line moved to the front end, and nothing there tested a socket's order | It is restored there. |
| `TestNoJunkIsReadThatTheSDKWouldRefuseUnread` lost an assertion | It no longer required the junk to be left to the SDK | It does again. |

## Not accepted, and left

- **[V13](bug-V13-full-mempools.md#with-one-door) is open again.** Its slow test failed all three runs with the door, at 62, 64 and 84 s against 60. Its limits are unchanged, and it now has a row and a mark. The ages that peers shared were deleted with their tests, and so was the promise that a refused transaction keeps its place at any node. Like K5's and K15's, the mark holds for any failure of the rehearsal, so it would hide a wrong answer too.
- **The door's model of wallets that send again** was given a limit of 25 s, then 40, then 30, with a fixed seed for its hash, and quicker blocks in one case. It is a new test, and still fails without ages, but it does not show the order that V13's tests did.
- **[S33](bug-S33-work-with-no-total.md)** has a test of each of its three bounds, and stays closed. Nobody has run the 40 clients again, or looked whether REST still answers 503 during large searches. Peers at private addresses have no total.

## Accepted

- **1.6 and 5.2.** A set is judged without its seats only in a run with an overlap, and only if they change no group's standing. The arithmetic holds for both a third and two-thirds. Any other set is judged whole, and the seats have checks of their own. Check 1.3 lets an old seat precommit a block that comes to nothing, as it lets any seated key.
- **1.5 and 5.6** ([H8](bug-H8-three-checks-on-a-starved-host.md)). The audit's three conditions are those of the module's `awaitsRenewals`, which is unchanged. The earlier set counts only until the renewal's own delay ends.
- **Overload.** No check reads the record's `Overload`, and none was relaxed. Only the crowd keeps refused offers off the record, and it exists only with `load.overload`. The ordinary load is timed in full. Only each wallet's last refusal is held to never taking effect.
- **V113** is closed by its unchanged test. **K5 and V106** keep their rows and marks. No existing scenario's file changed.
- **The signing guard's tests** lost nothing, and its model now runs the draft too. Its page says more exactly which block ends a long absence, which G67's row covers.
- **The wasmd tests' gossip timers** were shortened after a failure between two unmodified nodes, whose timers did not fit blocks of 300 ms. No deadline or assertion changed. The timers apply to our node in those tests too, so they no longer show it catching up with CometBFT's own.
- **`TestHermesKeepsUpWithAQuickChain`** waits two minutes at its end, where it waited 30 s. The bug left 11 packets unsettled after 150 s, so it is still caught. Three runs on crowded cores took 14 to 16 s, so the former limit is met too.
- **The practice networks** vote for 30 s, and not 15 or 20, after the guides' test failed on a starved host. That test has no fault, and its assertions stand.
- The planted false refusal moved with its code, and 6.5 must still catch it.
- The pool's tests that went with skimming, runs, the warm stack and the pace, and the two tests in H8 that lost their timing.

## Changes that their authors had not listed

- The observer reads a linked chain's block half a block late, and the lab's relayers simulate less. That lightens the linked chains in every rehearsal, fault tests included. [The journal](asking-less-of-linked-chains.md) says so.
- The overlap's first test in CI went from a trust level of 2/3 to 1/3. The late relayer's test, `overlap.test.js` and `overlap.toml` keep 2/3.
- The late relayer's chain is slowed before it wakes, so that test does not show an old validator that trails.
