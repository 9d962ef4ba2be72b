# M55. Three clean stops stalled the chain, though shedding the first two would do

**Found by** the internal test of the module's fixes, 9 January (chain3/1).

**How it showed.** Validators of 16%, 16% and 20% stopped during a plan. Nobody was shed, and no block came. A regression of the fix for [N5](bug-N5-a-restart-costs-a-seat.md), never released.

**Cause.** A notice's effect was put off, on the assumption that the chain could do later whatever it could have done at once. It could not. Here it tried only the largest first, and beside the 20% nobody fitted the cap. M56 to M59 are the other ways in which that assumption failed.

**Fix.** Two rules make it true.

- When whole seats will not do, the chain sheds the leavers together, and leaves what exceeds the cap seated under their keys (`handoff/leavers.go`). No earlier choice could have removed more power, so order and sizes no longer matter.
- While a leaver has a seat, no other node goes before the chain has its notice, or has made L.

| Option | Verdict |
|---|---|
| Try the order of the notices, and the smallest first | Not built. It is one more guess, and no whole seat fits in M59. |
| Search for the best subset | Not built. Its time has no good bound, and M59 remains. |
| Hold a withdrawal rather than use up the cap for it | Built and removed. It was meant for the sequences below, left most of them, and lost others. |
| Shed at once again | Not needed. It brings N5 back. |
| Shed parts of seats when the gate arms, too | Built and removed. Any handoff with many leavers would have had a part of a seat at L, with no stall to justify it. |

**Cost.** A validator can be listed as shed and keep part of its seat. The seats still never fall below what the cap leaves.
In 8 of 30,000 seeded sequences, shedding at once outlasted one more stop, because it held a withdrawal that this rule had made room for, so that withdrawn stake went on signing. 0.2.0 applied such an update after `max_hold`, and stalled then. The test exempts that case alone.
Another difference from 0.2.0 is the price of a free restart: a crash or a pause beside a seated leaver can take a third away, and the chain then waits for one of them to return. Nor is anyone shed while the source offers no usable set.

**Tests.** `TestLeaversAreShedUpToTheCapWhateverTheirSizes`. `TestPuttingOffANoticeStallsNoChainThatSheddingAtOnceWouldSave` runs 3,000 seeded sequences of stops, pauses and withdrawals beside 0.2.0's rule, under today's cap.
